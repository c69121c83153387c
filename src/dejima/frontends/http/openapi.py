"""The OpenAPI description. `python -m dejima.frontends.http.openapi > docs/openapi.json` publishes it."""

from typing import Any

import msgspec

from dejima.frontends import limits
from dejima.frontends.http.bodies import (
    CommitBody,
    MaintenanceBody,
    OutcomeBody,
    QueryBody,
    QueryResultBody,
    ReleaseBody,
    TimingsBody,
    TransactionBody,
    VerificationBody,
)
from dejima.frontends.http.responses import HTTP_STATUS_CODES, RefusalBody
from dejima.frontends.timelines import TimelineBody
from dejima.model.transactions import Status
from dejima.protocol.interface import PeerStatus
from dejima.receipts.document import Receipt
from dejima.receipts.export import ReceiptQuery

Json = dict[str, Any]

REFERENCE_TEMPLATE = "#/components/schemas/{name}"
BODY_TYPES = (
    TransactionBody,
    OutcomeBody,
    QueryBody,
    QueryResultBody,
    RefusalBody,
    CommitBody,
    PeerStatus,
    VerificationBody,
    TimelineBody,
    TimingsBody,
    ReleaseBody,
    MaintenanceBody,
    Receipt,
)
STATUS_DESCRIPTIONS = {
    Status.COMMITTED: "Durable and visible at every affected peer.",
    Status.PENDING: "The outcome is not known yet. Repeat the request with the same key.",
    Status.REJECTED: "A rule, a constraint or expected_row_count refused the transaction.",
    Status.UNAVAILABLE: "A required node is unreachable or not ready. Retry later.",
    Status.OVERLOADED: "The peer has too much work. Retry later.",
    Status.INVALID: "The request is malformed or exceeds a limit.",
}


def encode_description() -> bytes:
    _, schemas = msgspec.json.schema_components(BODY_TYPES, ref_template=REFERENCE_TEMPLATE)
    description = {
        "openapi": "3.1.0",
        "info": {"title": "Dejima peer", "version": "1"},
        "security": [{"token": []}],
        "paths": _describe_data_paths() | _describe_monitoring_paths(),
        "components": {
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
            "schemas": schemas,
        },
    }
    return msgspec.json.format(msgspec.json.encode(description))


def _describe_data_paths() -> Json:
    key = {"type": "string", "minLength": 1, "maxLength": limits.MAX_IDEMPOTENCY_KEY_BYTES}
    cursor = {"type": "string", "description": "An event id or a position."}
    read_refusals = _describe_statuses(Status.INVALID, Status.OVERLOADED, Status.UNAVAILABLE)
    return {
        "/v1/transactions": _describe_path(
            "executeTransaction",
            "Run statements as one transaction across every affected member.",
            _describe_statuses(*Status) | {403: _describe_body("The token is read-only.", RefusalBody)},
            {"name": "Idempotency-Key", "in": "header", "schema": key},
            request_type=TransactionBody,
        ),
        "/v1/transactions/{key}": _describe_path(
            "getOutcome",
            "Get the outcome for an idempotency key.",
            _describe_statuses(*Status) | {404: _describe_body("No outcome is stored.", RefusalBody)},
            {"name": "key", "in": "path", "required": True, "schema": key},
        ),
        "/v1/query": _describe_path(
            "executeQuery",
            "Read committed data.",
            read_refusals | {200: _describe_body("The result.", QueryResultBody)},
            request_type=QueryBody,
        ),
        "/v1/verify": _describe_path(
            "verifyGroups",
            "Compare the members' copies of this peer's groups, by default all of them.",
            read_refusals | {200: _describe_body("The result for each shared table.", VerificationBody)},
            {"name": "group", "in": "query", "schema": {"type": "array", "items": {"type": "string"}}},
        ),
        "/v1/receipts": _describe_path(
            "exportReceipt",
            "Get the changes of one transaction with a member's signature.",
            read_refusals
            | {
                200: _describe_body("The receipt.", Receipt),
                404: _describe_body("None exists yet.", RefusalBody),
            },
            *(
                {
                    "name": name,
                    "in": "query",
                    "required": name in ("transaction_id", "signer"),
                    "schema": {"type": "integer" if name == "offset" else "string"},
                }
                for name in ReceiptQuery.__struct_fields__
            ),
        ),
        "/v1/release": _describe_path(
            "releaseGroup",
            "Make the rows of a group with an evicted member ordinary private rows.",
            _describe_statuses(Status.INVALID, Status.UNAVAILABLE)
            | {200: _describe_body("The release is durable.", ReleaseBody)}
            | {403: _describe_body("The token is read-only.", RefusalBody)},
            request_type=ReleaseBody,
        ),
        "/v1/maintenance": _describe_path(
            "setMaintenance",
            "Ask for this member's suspension, or end that. The status shows when it is in effect.",
            _describe_statuses(Status.INVALID, Status.UNAVAILABLE)
            | {200: _describe_body("The request is durable.", MaintenanceBody)}
            | {403: _describe_body("The token is read-only.", RefusalBody)},
            request_type=MaintenanceBody,
        ),
        "/v1/changes": _describe_path(
            "streamChanges",
            "Stream the transactions after a cursor, by default the current position.",
            read_refusals
            | {200: _describe_text("The data of each message is a CommitBody.", "text/event-stream")}
            | {410: _describe_body("The cursor has expired.", RefusalBody)},
            {"name": "cursor", "in": "query", "schema": cursor},
            {"name": "table", "in": "query", "schema": {"type": "array", "items": {"type": "string"}}},
            {"name": "Last-Event-ID", "in": "header", "schema": cursor},
        ),
    }


def _describe_monitoring_paths() -> Json:
    status = _describe_body("The state of the peer.", PeerStatus)
    timings = _describe_body("Histograms since the start of the process.", TimingsBody)
    metrics = _describe_text("Prometheus text format.", "text/plain")
    health = {200: {"description": "The peer is ready."}} | _describe_statuses(Status.UNAVAILABLE)
    return {
        "/v1/status": _describe_path(
            "getStatus",
            "Get group health and blocked work. The peer first pings its neighbors, unless probe=false.",
            {200: status},
            {"name": "probe", "in": "query", "schema": {"type": "boolean"}},
        ),
        "/v1/timings": _describe_path("getTimings", "Get the durations of phases.", {200: timings}),
        "/v1/timelines/{transaction_id}": _describe_path(
            "getTimeline",
            "Get the phases of a recent write, and the times of each member's replies.",
            {
                200: _describe_body("The timeline of the write's last attempt.", TimelineBody),
                404: _describe_body("No recent write of this peer's clients has this id.", RefusalBody),
            },
            {"name": "transaction_id", "in": "path", "required": True, "schema": {"type": "string"}},
        ),
        "/metrics": _describe_path("getMetrics", "Get metrics.", {200: metrics}),
        "/health": {"get": {"operationId": "getHealth", "security": [], "responses": health}},
    }


def _describe_path(
    operation_id: str,
    summary: str,
    responses: dict[int, Json],
    *parameters: Json,
    request_type: type | None = None,
) -> Json:
    operation = {
        "operationId": operation_id,
        "summary": summary,
        "parameters": parameters,
        "responses": responses | {401: _describe_body("The token is missing or wrong.", RefusalBody)},
    }
    if request_type is None:
        return {"get": operation}
    return {"post": operation | {"requestBody": _describe_body(summary, request_type) | {"required": True}}}


def _describe_statuses(*statuses: Status) -> dict[int, Json]:
    return {
        HTTP_STATUS_CODES[status]: _describe_body(
            STATUS_DESCRIPTIONS[status], OutcomeBody if HTTP_STATUS_CODES[status] < 400 else RefusalBody
        )
        for status in statuses
    }


def _describe_body(description: str, body_type: type) -> Json:
    schema = {"$ref": REFERENCE_TEMPLATE.format(name=body_type.__name__)}
    return {"description": description, "content": {"application/json": {"schema": schema}}}


def _describe_text(description: str, media_type: str) -> Json:
    return {"description": description, "content": {media_type: {"schema": {"type": "string"}}}}


if __name__ == "__main__":
    print(encode_description().decode())
