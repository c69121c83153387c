"""`dejima alliance`."""

from pathlib import Path
from typing import Annotated

import typer

from dejima.cli.arguments import AllianceDirectory

app = typer.Typer(no_args_is_help=True, help="Commands for the operator of the alliance's authority.")


@app.command("publish")
def publish_alliance(
    directory: AllianceDirectory,
    key_file: Annotated[
        Path | None, typer.Option(help="The authority's private key. A local cluster needs none.")
    ] = None,
    exclude: Annotated[
        list[str] | None, typer.Option(help="Raise protocol_level although this node may not support it.")
    ] = None,
) -> None:
    """Have the nodes adopt the peers, addresses and protocol level of alliance.toml. Exit 1 if none does."""
    from dejima.tools import publish

    errors = publish.publish_alliance(directory, key_file, exclude or ())
    failures = [f"{node} has not adopted it: {error}" for node, error in errors.items() if error]
    adopted_count = len(errors) - len(failures)
    typer.echo(
        "\n".join([*failures, f"{adopted_count} of {len(errors)} nodes have the file, and pass it on."])
    )
    raise typer.Exit(0 if adopted_count else 1)
