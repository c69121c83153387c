"""The entry point. Command modules import their implementation inside the command, so start-up stays fast."""

import sys
from typing import Annotated

import typer

from dejima import __version__
from dejima.cli import (
    alliance,
    bench,
    check,
    cluster,
    credentials,
    demo,
    diff,
    explain,
    group,
    history,
    init,
    maintenance,
    member,
    nodes,
    receipt,
    reconfigure,
    simulate,
    status,
    verify,
)
from dejima.errors import DejimaError

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        typer.echo(f"dejima {__version__}")
        raise typer.Exit


@app.callback()
def describe_program(
    _: Annotated[bool, typer.Option("--version", callback=_print_version, help="Show the version.")] = False,
) -> None:
    """Serializable data sharing between independent databases through updatable views."""


# Commands, in the order that --help lists them.
app.command("demo")(demo.run_demo)
app.command("init")(init.initialize_alliance)
app.command("check")(check.check_alliance)
app.command("explain")(explain.explain_peer)
app.add_typer(cluster.app, name="cluster")
app.command("reconfigure")(reconfigure.reconfigure_nodes)
app.add_typer(alliance.app, name="alliance")
app.add_typer(group.app, name="group")
app.add_typer(member.app, name="member")
app.add_typer(receipt.app, name="receipt")
app.command("verify")(verify.verify_alliance)
app.command("diff")(diff.list_differences)
app.add_typer(nodes.peer_app, name="peer")
nodes.peer_app.command("backup")(maintenance.back_up_peer)
nodes.peer_app.command("restore")(maintenance.restore_peer)
nodes.peer_app.command("resynchronize")(maintenance.resynchronize_peer)
nodes.peer_app.command("switchover")(maintenance.switch_primary)
nodes.peer_app.command("uninstall")(maintenance.uninstall_peer)
app.add_typer(nodes.witness_app, name="witness")
app.add_typer(nodes.mirror_app, name="mirror")
app.add_typer(credentials.certificate_app, name="certificate")
app.add_typer(credentials.token_app, name="token")
app.command("status")(status.show_status)
app.add_typer(bench.app, name="bench")
app.add_typer(history.app, name="history")
app.command("simulate")(simulate.run_simulation)


def main() -> None:
    """Run a command. An expected failure prints its message and exits with status 1."""
    try:
        app(prog_name="dejima")
    except (DejimaError, OSError) as error:
        sys.exit(f"error: {error}")
