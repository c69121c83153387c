"""`dejima demo`."""

import math
from typing import Annotated

from typer import Option


def run_demo(
    duration: Annotated[
        float, Option(min=0, show_default="until Ctrl-C", help="Seconds after which to verify and exit.")
    ] = math.inf,
) -> None:
    """Run a small alliance with live bookings."""
    from dejima.verification.demo import runner

    runner.run_demo(duration)
