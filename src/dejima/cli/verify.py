"""`dejima verify`."""

from pathlib import Path

import typer

from dejima.cli.arguments import AllianceDirectory, AuthorityFile, PeerUrl, create_url_endpoints


def verify_alliance(
    directory: AllianceDirectory = Path(), url: PeerUrl = None, authority_file: AuthorityFile = None
) -> None:
    """Compare each group's shared tables across its members, while writes continue. Exit 1 if they differ."""
    from dejima.tools import verify

    if url is None:
        report = verify.verify_alliance(directory)
    else:
        report = verify.verify_peer(create_url_endpoints(url, authority_file), url, [])
    if not report.differences:
        row_count = sum(table.row_count for table in report.tables)
        typer.echo(f"Verified: all copies are equal. Shared tables: {report.table_count}. Rows: {row_count}.")
        return
    has_differing_rows = any(table.differences for table in report.tables)
    typer.echo(
        "\n  ".join(["The copies differ:" if has_differing_rows else "Incomplete:", *report.differences])
    )
    if report.stopped_peers:
        typer.echo(
            f"Not running: {', '.join(report.stopped_peers)}. "
            "A peer applies the commits that it lacks when it starts or resumes."
        )
    raise typer.Exit(1)
