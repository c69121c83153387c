"""`dejima cluster`: run a whole alliance under one operator."""

from pathlib import Path
from typing import Annotated

import typer

from dejima.cli.arguments import AllianceDirectory, NodeName
from dejima.cli.reconfigure import report_changes

app = typer.Typer(no_args_is_help=True, help="Run every node of an alliance as a background process.")


@app.command("up")
def start_cluster(
    directory: AllianceDirectory,
    host: Annotated[str | None, typer.Option(help="After `cluster place`: start this host's nodes.")] = None,
    timeout: Annotated[float, typer.Option(min=0, help="Seconds to wait while no peer loads data.")] = 120,
    remote_timeout: Annotated[
        float, typer.Option(min=0, help="Seconds to wait for the peers of other hosts to start and load.")
    ] = 3600,
    wait: Annotated[bool, typer.Option(help="Wait until every node is ready.")] = True,
) -> None:
    """Start every node that is not running, and return when all are ready."""
    from dejima.tools import cluster
    from dejima.tools.manifest import RunDirectory

    if not wait:
        typer.echo(f"Started {len(cluster.start_nodes(directory, host))} nodes.")
        return
    manifest = cluster.start_cluster(directory, host, timeout, remote_timeout)
    report_changes(directory, [name for name, entry in manifest.peers.items() if entry.pid], timeout)
    width = max(map(len, manifest.peers))
    for name, entry in manifest.peers.items():
        if entry.pid:
            typer.echo(f"{name:<{width}}  {entry.http_url}")
    typer.echo(f"Ready. Tokens and SQL URLs are in {RunDirectory(directory).manifest_file}")


@app.command("start")
def start_node(directory: AllianceDirectory, name: NodeName) -> None:
    """Restart one node on its previous ports, and return when its process runs."""
    from dejima.tools import cluster

    entry = cluster.start_node(directory, name).nodes[name]
    typer.echo(f"Started {name} with pid {entry.pid}. Its log is {entry.log_file}")


@app.command("stop")
def stop_node(directory: AllianceDirectory, name: NodeName) -> None:
    """Stop one node, and return when it has exited. Its data stays."""
    from dejima.tools import cluster

    cluster.stop_node(directory, name)
    typer.echo(f"Stopped {name}.")


@app.command("down")
def stop_cluster(directory: AllianceDirectory) -> None:
    """Stop the nodes that run on this machine. Their data stays."""
    from dejima.config.alliance import load_alliance
    from dejima.tools import cluster
    from dejima.tools.manifest import RunDirectory

    if not RunDirectory(directory).manifest_file.exists():
        typer.echo(f"Alliance {load_alliance(directory).name} has not been started.")
        return
    cluster.stop_cluster(directory)
    typer.echo("Stopped.")


@app.command("place")
def place_cluster(
    directory: AllianceDirectory,
    inventory: Annotated[Path, typer.Argument(help="A TOML file that lists the hosts.")],
) -> None:
    """Assign the nodes to the hosts of an inventory file."""
    from dejima.tools import placement

    nodes_by_host: dict[str, list[str]] = {}
    for name, entry in placement.place_cluster(directory, inventory).nodes.items():
        nodes_by_host.setdefault(entry.host, []).append(name)
    for host, names in nodes_by_host.items():
        typer.echo(f"{host}: {', '.join(names)}")
    typer.echo(f"Copy {directory} to each host, then run `dejima cluster up DIRECTORY --host HOST` on all.")
