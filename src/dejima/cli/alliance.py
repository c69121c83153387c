"""`dejima alliance`."""

import typer

from dejima.cli.arguments import AllianceDirectory
from dejima.cli.credentials import KeyFile

app = typer.Typer(no_args_is_help=True, help="Commands for the operator of the alliance's authority.")


@app.command("publish")
def publish_alliance(directory: AllianceDirectory, key_file: KeyFile) -> None:
    """Sign alliance.toml, and have the running nodes adopt its peers and addresses. Exit 1 if none does."""
    from dejima.tools import publish

    errors = publish.publish_alliance(directory, key_file)
    failures = [f"{node} has not adopted it: {error}" for node, error in errors.items() if error]
    adopted_count = len(errors) - len(failures)
    typer.echo(
        "\n".join([*failures, f"{adopted_count} of {len(errors)} nodes have the file, and pass it on."])
    )
    raise typer.Exit(0 if adopted_count else 1)
