"""`dejima peer run`, `dejima witness run` and `dejima mirror run`: one node in the foreground."""

import os
from pathlib import Path
from typing import Annotated

import typer

from dejima.cli.arguments import AllianceDirectory, DataDirectory, NodeName

ListenAddress = Annotated[
    str | None, typer.Option(help="The host:port to listen on, if it is not the node's public address.")
]
MonitoringAddress = Annotated[
    str | None, typer.Option(help="Serve /health and /metrics on this host:port, without TLS or a token.")
]

peer_app = typer.Typer(no_args_is_help=True, help="Operate one member's peer.")
witness_app = typer.Typer(no_args_is_help=True, help="Operate one witness.")
mirror_app = typer.Typer(no_args_is_help=True, help="Operate the mirror process of one peer.")


@peer_app.callback()
def restrict_new_files() -> None:
    os.umask(0o077)  # Each command may create a copy of the member's rows.


@peer_app.command("run")
def run_peer(
    directory: AllianceDirectory,
    name: NodeName,
    listen: ListenAddress = None,
    data_directory: DataDirectory = None,
    standby: Annotated[
        int, typer.Option(envvar="DEJIMA_STANDBY", help="Run at this one of the standby_addresses, from 1.")
    ] = 0,
) -> None:
    """Run a peer. SIGHUP reloads its files, and SIGTERM drains it."""
    _run_node("peer", directory, name, listen, data_directory, standby)


@witness_app.command("run")
def run_witness(
    directory: AllianceDirectory,
    name: NodeName,
    listen: ListenAddress = None,
    data_directory: DataDirectory = None,
    http_address: MonitoringAddress = None,
) -> None:
    """Run a witness. SIGHUP reloads its files."""
    _run_node("witness", directory, name, listen, data_directory, monitoring_address=http_address)


@mirror_app.command("run")
def run_mirror(
    directory: AllianceDirectory,
    name: NodeName,
    listen: ListenAddress = None,
    data_directory: DataDirectory = None,
    http_address: MonitoringAddress = None,
) -> None:
    """Run the mirror process of peer NAME. SIGHUP reloads its certificates."""
    _run_node("mirror", directory, name, listen, data_directory, monitoring_address=http_address)


def _run_node(
    role: str,
    directory: Path,
    name: str,
    listen: str | None,
    data_directory: Path | None,
    replica_index: int = 0,
    monitoring_address: str | None = None,
) -> None:
    from dejima.tools.deployed_node import execute_node
    from dejima.tools.deployment import Deployment

    execute_node(role, Deployment(directory, name, listen, data_directory, replica_index, monitoring_address))
