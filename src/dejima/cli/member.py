"""`dejima member`."""

from typing import Annotated

import typer

from dejima.cli.arguments import AllianceDirectory, NodeName

app = typer.Typer(no_args_is_help=True, help="Suspend and resume a running peer, for planned maintenance.")

Timeout = Annotated[
    float, typer.Option(min=0, help="Seconds to wait. Afterwards the request stays in effect.")
]
DEFAULT_TIMEOUT_SECONDS = 60.0
PENDING_EXIT_STATUS = 3


@app.command("suspend")
def suspend_member(
    directory: AllianceDirectory, name: NodeName, timeout: Timeout = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """Let the suspendable tables take writes without this member, until `member resume`."""
    _set_maintenance(directory, name, timeout, is_enabled=True)
    typer.echo(f"{name} is suspended.")


@app.command("resume")
def resume_member(
    directory: AllianceDirectory, name: NodeName, timeout: Timeout = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """End the member's maintenance, and have it catch up without a delay."""
    _set_maintenance(directory, name, timeout, is_enabled=False)
    typer.echo(f"{name} is active.")


def _set_maintenance(
    directory: AllianceDirectory, name: str, timeout_seconds: float, *, is_enabled: bool
) -> None:
    from dejima.tools.suspension import set_maintenance

    if progress := set_maintenance(directory, name, timeout_seconds, is_enabled=is_enabled):
        typer.echo(f"Still pending after {timeout_seconds:g} s: {progress}", err=True)
        raise typer.Exit(PENDING_EXIT_STATUS)
