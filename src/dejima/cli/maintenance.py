"""`dejima peer backup`, `restore`, `resynchronize` and `uninstall`."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import typer

from dejima.cli.arguments import AllianceDirectory, DataDirectory, NodeName

BackupDirectory = Annotated[Path, typer.Argument(help="The directory of the backup.")]
DiscardLog = Annotated[
    bool, typer.Option("--discard-log", help="Erase the log even if it has writes that the database lacks.")
]


def back_up_peer(
    directory: AllianceDirectory,
    name: NodeName,
    backup: BackupDirectory,
    data_directory: DataDirectory = None,
) -> None:
    """Copy one committed state of a peer's SQLite database to a new directory, while writes continue."""
    from dejima.server import maintenance
    from dejima.tools.endpoints import find_latest_launch

    manifest = maintenance.back_up_peer(find_latest_launch(directory, name, data_directory), backup)
    typer.echo(f"Wrote {backup} with the commits of {name} up to position {manifest.position}.")


def restore_peer(
    directory: AllianceDirectory,
    name: NodeName,
    backup: BackupDirectory,
    data_directory: DataDirectory = None,
) -> None:
    """Replace the SQLite database of a stopped peer with a backup."""
    from dejima.server import maintenance
    from dejima.tools.endpoints import find_own_peer_launch

    launch = find_own_peer_launch(directory, name, data_directory)
    manifest, replaced_path = maintenance.restore_peer(launch, backup)
    typer.echo(
        f"Restored {name} to position {manifest.position} in {launch.database_url}.\n"
        "At its next start it replays its log and mirror. "
        "If both are lost, run `dejima peer resynchronize` first."
    )
    if replaced_path is not None:
        typer.echo(f"The previous database is kept as {replaced_path}.")


def resynchronize_peer(
    directory: AllianceDirectory,
    name: NodeName,
    data_directory: DataDirectory = None,
    lost_secret: Annotated[
        bool, typer.Option("--lost-secret", help="Accept that repeated idempotency keys run again.")
    ] = False,
    match_keys: Annotated[
        bool,
        typer.Option(
            "--match-keys",
            help="Leave private data with its key, even if another row may have taken that key.",
        ),
    ] = False,
    discard_log: DiscardLog = False,
) -> None:
    """Let a stopped peer that is fenced, or whose copies differ, take its neighbors' shared rows."""
    from dejima.server import maintenance
    from dejima.storage.replaced_rows import get_replaced_rows_path
    from dejima.tools.endpoints import find_own_peer_launch

    launch = find_own_peer_launch(directory, name, data_directory)
    state = maintenance.prepare_resynchronization(
        launch,
        matches_keys=match_keys,
        may_lose_keys=lost_secret,
        discards_log=discard_log,
    )
    applied_time = datetime.fromtimestamp(state.applied_time, UTC).isoformat(timespec="seconds")
    start = f"position {state.position} ({applied_time})" if state.applied_time else "its first start"
    if state.has_logged_commits:
        typer.echo(
            f"The database has every commit of the log. If that was outdated, writes after {start} are lost."
        )
    elif not state.is_complete:
        typer.echo(f"Lost: the private writes of {name} from {start} until the failure.")
    typer.echo(f"Start {name}. It is ready once its shared tables equal those of its neighbors.")
    typer.echo(
        "It saves each row that it deletes or updates, private ones included, in "
        f"{get_replaced_rows_path(launch.data_directory)}.\n"
        f"It deletes that file after log_retention_seconds={launch.retention.log_seconds:.0f}."
    )


def switch_primary(directory: AllianceDirectory, name: NodeName) -> None:
    """Move the primary role of a peer to one of its standbys."""
    from dejima.tools import switchover
    from dejima.tools.endpoints import find_peer_launch

    address = switchover.switch_primary(find_peer_launch(directory, name))
    typer.echo(f"The replica at {address} is now the primary of {name}.")


def uninstall_peer(
    directory: AllianceDirectory,
    name: NodeName,
    data_directory: DataDirectory = None,
    discard_log: DiscardLog = False,
) -> None:
    """Remove a stopped peer from its database, and erase its log and mirror. The member's rows stay."""
    from dejima.server import maintenance
    from dejima.tools.endpoints import find_latest_launch, list_other_replicas
    from dejima.tools.last_primary import check_last_primary

    launch = find_latest_launch(directory, name, data_directory, must_be_stopped=True)
    standbys = list_other_replicas(directory, launch, data_directory)
    if 1 + len(standbys) < launch.replica_count and not discard_log:
        check_last_primary(launch)
    result = maintenance.uninstall_peer(launch, standbys, discards_log=discard_log)
    if result.origin_readers:
        typer.echo(
            f"The database of {name} has no guards any more, but a direct statement fails if it needs "
            f"dejima_origin(), which these objects call: {', '.join(result.origin_readers)}.\n"
            "Redefine them, or register that function in the application's connections."
        )
    else:
        typer.echo(f"The database of {name} accepts direct writes again.")
    if result.cause:
        typer.echo(
            f"The log and the mirror were kept: {result.cause}\n"
            "Restore a backup that they continue and repeat this command, or erase them with --discard-log."
        )
    else:
        typer.echo("The log and the mirror are erased.")
    for path in result.kept_paths:
        typer.echo(f"Kept {path}, which may be the only copy of some rows. Delete it yourself.")
    if launch.replica_count > 1 and not result.cause:
        typer.echo(f"Delete the data directory of each replica except {launch.data_directory}.")
