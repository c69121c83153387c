"""`GET /v1/receipts`: exports another member's signature of one transaction."""

from functools import partial
from urllib.parse import parse_qsl

import msgspec

from dejima.frontends.context import ApiContext, InvalidRequestError
from dejima.frontends.http.exchange import Request, Responder
from dejima.frontends.http.responses import NOT_FOUND_HEAD, OK_HEAD, encode_refusal
from dejima.model.transactions import Refusal, Status
from dejima.receipts.document import Receipt
from dejima.receipts.export import MissingReceipt, ReceiptQuery, export_receipt


def send_receipt(context: ApiContext, connection: Responder, request: Request) -> None:
    service = context.service

    def send_result(result: Receipt | MissingReceipt | Refusal) -> None:
        if isinstance(result, Refusal):
            connection.send_refusal(result)
        elif isinstance(result, MissingReceipt):
            service.request_receipt_batches(result.unsigned_keys)
            refusal = Refusal(Status.INVALID, "no_receipt", result.cause, service.name)
            connection.send_response(NOT_FOUND_HEAD, encode_refusal(refusal))
        else:
            connection.send_response(OK_HEAD, msgspec.json.encode(result))

    parameters = dict(parse_qsl(request.target.partition(b"?")[2].decode("latin-1")))
    try:
        query = msgspec.convert(parameters, ReceiptQuery, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidRequestError("invalid_request", f"the query string is invalid: {error}") from None
    context.queries.submit_feed_read(partial(export_receipt, own_name=service.name, query=query), send_result)
