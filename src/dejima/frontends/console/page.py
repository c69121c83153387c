"""Serves the console: one self-contained page that holds no data, and the overview that it polls."""

import base64
import hashlib
import time
from functools import cache
from importlib.resources import files
from itertools import islice
from string import Template
from urllib.parse import parse_qsl

from dejima.frontends.context import ApiContext
from dejima.frontends.findings import list_notices, list_problems
from dejima.frontends.http.bodies import encode_json
from dejima.frontends.http.exchange import Request, Responder
from dejima.frontends.http.responses import AUTHENTICATE_HEADER, format_head
from dejima.frontends.monitor import BUCKET_BOUNDS_SECONDS

LISTED_TRANSACTION_COUNT = 7


def send_page(connection: Responder, request: Request) -> None:
    """A browser cannot send a bearer token when it navigates, so the 401 response has the sign-in form."""
    page, policy_header = _load_page()
    status_code = 200 if request.access else 401
    head = format_head(
        status_code, AUTHENTICATE_HEADER, policy_header, content_type="text/html; charset=utf-8"
    )
    connection.send_response(head, page)


def redirect_to_page(connection: Responder, request: Request) -> None:
    connection.send_response(format_head(308, "Location: ../console", content_type="text/plain"), b"")


PAGE_HANDLERS = {b"/console": send_page, b"/console/": redirect_to_page}


def encode_overview(context: ApiContext, request: Request) -> bytes:
    """The query parameter `transaction` selects a transaction by its id. The default is the latest."""
    service, monitor, status = context.service, context.monitor, context.service.get_status()
    monitor.count_records()
    latest = list(islice(reversed(monitor.recent_transactions), LISTED_TRANSACTION_COUNT))
    slowest = list(islice(reversed(monitor.slow_transactions), LISTED_TRANSACTION_COUNT))
    transaction_id = dict(parse_qsl(request.target.partition(b"?")[2].decode("latin-1"))).get("transaction")
    transaction_id = transaction_id or next(
        (each.transaction_id for each in latest if each.transaction_id), ""
    )
    selected = monitor.find_transaction(transaction_id) if transaction_id else None
    overview = {
        "time": time.monotonic(),
        "alliance": service.alliance.name,
        "peer": service.name,
        "members": {name: group.members for name, group in service.alliance.get_groups(service.name).items()},
        "suspendable_members": {
            name: [each for each in group.members if group.select_suspendable_tables(each) == group.tables]
            for name, group in service.alliance.get_groups(service.name).items()
        },
        "witnesses": context.get_witnesses(),
        "status": status,
        "problems": list(list_problems(service.name, status)),
        "notices": list(list_notices(service.name, status)),
        "bucket_bounds": BUCKET_BOUNDS_SECONDS,
        "bucket_counts": {status: histogram.bucket_counts for status, histogram in monitor.latencies.items()},
        "transactions": list(map(monitor.describe_record, latest)),
        "slow_transactions": list(map(monitor.describe_record, slowest)),
        "slow_write_seconds": monitor.slow_write_seconds,
        "refusals": list(map(monitor.describe_record, reversed(monitor.recent_refusals))),
        "selected_transaction": selected and monitor.describe_record(selected),
        "retained_count": len(monitor.recent_transactions),
    }
    return encode_json(overview)


@cache
def _load_page() -> tuple[bytes, str]:
    """Return the page, and a content security policy that admits only the page's own script and style."""
    html, script, style = (
        files("dejima.frontends.console").joinpath(f"console.{suffix}").read_text("utf-8")
        for suffix in ("html", "js", "css")
    )
    policy_header = (
        "Content-Security-Policy: default-src 'none'; connect-src 'self'; img-src data:; form-action 'none'; "
        f"frame-ancestors 'none'; script-src {_hash_source(script)}; style-src {_hash_source(style)}"
    )
    return Template(html).substitute(script=script, style=style).encode(), policy_header


def _hash_source(source: str) -> str:
    return f"'sha256-{base64.b64encode(hashlib.sha256(source.encode()).digest()).decode()}'"
