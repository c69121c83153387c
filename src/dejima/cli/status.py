"""`dejima status`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from dejima.cli.arguments import AllianceDirectory, AuthorityFile, PeerUrl, create_url_endpoints

if TYPE_CHECKING:
    from dejima.tools.status import Statuses


def show_status(
    directory: AllianceDirectory = Path(),
    url: PeerUrl = None,
    authority_file: AuthorityFile = None,
    connectivity: Annotated[
        bool, typer.Option("--connectivity", help="Instead connect from this machine to every node.")
    ] = False,
) -> None:
    """Show the state of each peer, and who is blocking what. Exit 1 if something stops transactions."""
    if connectivity:
        if url is not None:
            raise typer.BadParameter("--connectivity needs a node's DIRECTORY, and takes no --url")
        return _show_connectivity(directory)
    from dejima.tools.endpoints import find_endpoints
    from dejima.tools.status import describe_notices, describe_problems, describe_releases, fetch_statuses

    endpoints = find_endpoints(directory) if url is None else create_url_endpoints(url, authority_file)
    statuses = fetch_statuses(endpoints)
    _print_table(statuses)
    for line in describe_releases(statuses):
        print(line)
    problems = list(describe_problems(statuses))
    print("\n".join([*problems, *describe_notices(statuses)]) or "Nothing is blocked.")
    raise typer.Exit(1 if problems else 0)


def _show_connectivity(directory: Path) -> None:
    from dejima.tools.connectivity import probe_nodes

    name, probes = probe_nodes(directory)
    for probe in probes:
        print(
            f"{probe.node} at {probe.address}: {probe.error or f'ok, {1000 * probe.connect_seconds:.1f} ms'}"
        )
    reached_count = sum(not probe.error for probe in probes)
    print(f"{name} reaches {reached_count} of {len(probes)} addresses.")
    raise typer.Exit(int(reached_count < len(probes)))


def _print_table(statuses: "Statuses") -> None:
    from rich import box
    from rich.console import Console
    from rich.table import Table

    headers = "Peer", "State", "Position", "Requests", "Undecided", "Lock waits", "Release", "Level"
    table = Table(*headers, box=box.SIMPLE, pad_edge=False, collapse_padding=True)
    for peer, status in statuses.items():
        if isinstance(status, str):
            table.add_row(peer, "unknown", style="red")
        else:
            counts = (
                status.position,
                status.open_request_count,
                len(status.undecided_attempts),
                len(status.lock_waits),
            )
            table.add_row(peer, status.state, *map(str, counts), status.release, str(status.protocol_level))
    Console(markup=False).print(table)
