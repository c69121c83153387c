"""`dejima group`."""

from typing import Annotated

import typer

from dejima.cli.arguments import AllianceDirectory, NodeName

app = typer.Typer(no_args_is_help=True, help="Manage the groups of a running peer.")


@app.command("release")
def release_group(
    directory: AllianceDirectory,
    name: NodeName,
    group: Annotated[str, typer.Argument(help="A group that an eviction has dissolved.")],
) -> None:
    """Make the rows of a group with an evicted member ordinary private rows."""
    from dejima.tools import release

    release.release_group(directory, name, group)
    typer.echo(f"Released the rows of group {group} at {name}.")
