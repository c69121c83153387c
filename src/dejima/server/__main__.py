"""`python -m dejima.server LAUNCH_FILE` runs the node that a JSON `Launch` describes."""

import gc
import sys
from functools import partial
from pathlib import Path

from dejima.errors import DejimaError

if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit("usage: python -m dejima.server LAUNCH_FILE")
    gc.disable()  # Imports create no garbage worth collecting.
    from dejima.server.main import read_launch, run_node

    try:
        run_node(partial(read_launch, Path(sys.argv[1])))
    except DejimaError as error:
        sys.exit(f"error: {error}")
