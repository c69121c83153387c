"""Serves the console: one self-contained page that holds no data, and the overview that it polls."""

import base64
import hashlib
import time
from functools import cache
from importlib.resources import files
from string import Template

from dejima.api.context import ApiContext
from dejima.api.http.bodies import encode_json
from dejima.api.http.exchange import Request, Responder
from dejima.api.http.responses import AUTHENTICATE_HEADER, describe_refusal, format_head
from dejima.api.monitor import BUCKET_BOUNDS_SECONDS, PHASES


def send_page(connection: Responder, request: Request) -> None:
    """A browser cannot send a bearer token when it navigates, so the 401 response has the sign-in form."""
    page, policy_header = _load_page()
    status_code = 200 if request.access else 401
    head = format_head(
        status_code, AUTHENTICATE_HEADER, policy_header, content_type="text/html; charset=utf-8"
    )
    connection.send_response(head, page)


def encode_overview(context: ApiContext) -> bytes:
    service, monitor = context.service, context.monitor
    monitor.count_records()
    overview = {
        "time": time.monotonic(),
        "alliance": service.alliance.name,
        "peer": service.name,
        "members": {name: group.members for name, group in service.alliance.get_groups(service.name).items()},
        "witnesses": context.get_witnesses(),
        "status": service.get_status(),
        "bucket_bounds": BUCKET_BOUNDS_SECONDS,
        "bucket_counts": {status: histogram.bucket_counts for status, histogram in monitor.latencies.items()},
        "phases": PHASES,
        "transactions": list(reversed(monitor.recent_transactions)),
        "refusals": [
            {"time": refusal_time, "status": refusal.status, "error": describe_refusal(refusal)}
            for refusal_time, refusal in reversed(monitor.recent_refusals)
        ],
    }
    return encode_json(overview)


@cache
def _load_page() -> tuple[bytes, str]:
    """Return the page, and a content security policy that admits only the page's own script and style."""
    html, script, style = (
        files("dejima.api.console").joinpath(f"console.{suffix}").read_text("utf-8")
        for suffix in ("html", "js", "css")
    )
    policy_header = (
        "Content-Security-Policy: default-src 'none'; connect-src 'self'; img-src data:; form-action 'none'; "
        f"frame-ancestors 'none'; script-src {_hash_source(script)}; style-src {_hash_source(style)}"
    )
    return Template(html).substitute(script=script, style=style).encode(), policy_header


def _hash_source(source: str) -> str:
    return f"'sha256-{base64.b64encode(hashlib.sha256(source.encode()).digest()).decode()}'"
