"""`dejima reconfigure`."""

from pathlib import Path
from typing import Annotated

import typer

from dejima.cli.arguments import AllianceDirectory, DataDirectory

PENDING_EXIT_STATUS = 3


def reconfigure_nodes(
    directory: AllianceDirectory = Path(),
    timeout: Annotated[float, typer.Option(min=0, help="Seconds to wait for the other members.")] = 600,
    host: Annotated[str | None, typer.Option(help="After `cluster place`: this host.")] = None,
    data_directory: DataDirectory = None,
) -> None:
    """Put edited files into effect while writes continue. Exit 1 if refused, and 3 if still pending."""
    from dejima.tools.reconfigure import ReloadPendingError, reload_nodes

    try:
        peers = reload_nodes(directory, host, data_directory, timeout)
    except ReloadPendingError as error:
        typer.echo(f"Not in effect yet: {error}. Repeat this command.")
        raise typer.Exit(PENDING_EXIT_STATUS) from None
    report_changes(directory, peers, timeout)
    typer.echo("The configuration is in effect.")


def report_changes(directory: Path, peers: list[str], timeout_seconds: float) -> None:
    from dejima.tools.reconfigure import wait_for_changes

    if pending := wait_for_changes(directory, peers, timeout_seconds, typer.echo):
        typer.echo("\n  ".join(["Not in effect yet. The nodes continue without this command:", *pending]))
        raise typer.Exit(PENDING_EXIT_STATUS)
