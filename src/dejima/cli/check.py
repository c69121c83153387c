"""`dejima check`."""

from collections import Counter
from typing import Annotated

import typer

from dejima.cli.arguments import AllianceDirectory

MAX_LISTED_SUBJECT_COUNT = 3


def check_alliance(
    directory: AllianceDirectory,
    seed: Annotated[int, typer.Option(help="Seed of the randomized tests of rules without a proof.")] = 1,
    all_rows: Annotated[
        bool, typer.Option("--all-rows", help="Also compare the initial rows of large SQLite databases.")
    ] = False,
) -> None:
    """Validate configuration, prove rules and find missing indexes, without changing a database."""
    from dejima.tools import check

    report = check.check_alliance(directory, seed=seed, reads_all_rows=all_rows)
    for text, peers in report.table_lines.items():
        typer.echo(f"{_format_subjects(peers)}: {text}")
    for share, outcomes in report.outcomes.items():
        typer.echo(f"{share}: {', '.join(f'{rule} {outcome}' for rule, outcome in outcomes.items())}")
    for severity, messages in (("note", report.notes), ("warning", report.warnings)):
        for text, subjects in messages.items():
            typer.echo(f"{severity}: {_format_subjects(subjects)}: {text}")
    for error in report.errors:
        typer.echo(f"error: {error}", err=True)
    if report.errors:
        raise typer.Exit(1)
    counts = Counter(outcome for outcomes in report.outcomes.values() for outcome in outcomes.values())
    totals = ", ".join(f"{count} {outcome}" for outcome, count in sorted(counts.items()))
    typer.echo(
        f"No errors. Peers checked: {len(report.checked_peers)}. "
        f"Rules (GetPut and PutGet): {totals or 'none'}. "
        f"Shared tables with equal initial rows: {report.compared_table_count}."
    )


def _format_subjects(subjects: list[str]) -> str:
    listed, omitted = subjects[:MAX_LISTED_SUBJECT_COUNT], subjects[MAX_LISTED_SUBJECT_COUNT:]
    return ", ".join(listed) + (f" and {len(omitted)} more" if omitted else "")
