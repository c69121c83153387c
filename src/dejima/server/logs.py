"""One JSON object per line on standard error."""

import json
import logging
import os
import traceback
from collections import Counter
from datetime import UTC, datetime

DEBUG_VARIABLE = "DEJIMA_DEBUG"
"""When set, logs include the text of unexpected exceptions, which may quote row data."""

MAX_REPEAT_COUNT = 10
REPEAT_INTERVAL_SECONDS = 60.0

_STANDARD_ATTRIBUTES = {*vars(logging.makeLogRecord({})), "message"}


class JsonFormatter(logging.Formatter):
    def __init__(self, node: str) -> None:
        super().__init__()
        self._node = node

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "node": self._node,
            # Further lines, which asyncio adds, show callback arguments.
            "event": record.getMessage().partition("\n")[0],
            **_get_extra_fields(record),
        }
        if record.exc_info and (error := record.exc_info[1]):
            frames = traceback.extract_tb(error.__traceback__)
            fields["exception"] = repr(error) if os.environ.get(DEBUG_VARIABLE) else type(error).__name__
            fields["stack"] = [f"{frame.filename}:{frame.lineno} {frame.name}" for frame in frames]
        return json.dumps(fields, default=str)


class RepeatFilter(logging.Filter):
    """Passes each distinct warning `MAX_REPEAT_COUNT` times per interval: a remote party can cause them."""

    def __init__(self) -> None:
        super().__init__()
        self._start_time = 0.0
        self._counts: Counter[str] = Counter()

    def filter(self, record: logging.LogRecord) -> bool:
        if record.levelno != logging.WARNING:
            return True
        if abs(record.created - self._start_time) >= REPEAT_INTERVAL_SECONDS:
            self._start_time, self._counts = record.created, Counter()
        key = f"{record.getMessage()} {_get_extra_fields(record)}"
        self._counts[key] += 1
        return self._counts[key] <= MAX_REPEAT_COUNT


def _get_extra_fields(record: logging.LogRecord) -> dict[str, object]:
    return {name: value for name, value in vars(record).items() if name not in _STANDARD_ATTRIBUTES}


def configure_logging(node: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(node))
    handler.addFilter(RepeatFilter())
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.getLogger("sqlglot").disabled = True  # Its warnings quote client SQL.
