"""Repeats an update that moved a row from one group's view to another's, to keep its private data."""

from dejima.engine.interface import Operations, Step, Trial, TrialRequest
from dejima.engine.jobs import Procedure, ReadSharedRows, RunTrials
from dejima.model.changes import Row, RowChange
from dejima.model.transactions import Statement
from dejima.protocol.membership.tracking import TrackedCopy, Tracker
from dejima.sql.catalog import Catalog
from dejima.sql.text import quote_name


def find_move(
    tracker: Tracker, copy: TrackedCopy, insertion: RowChange
) -> Procedure[tuple[Step, Trial] | None]:
    """Return an update that has the effect of the refused `insertion`, with its trial.

    It updates a row that has the same key in another view, whose source lacks it.
    """
    table, key, _, row = insertion
    values = dict(zip(copy.tables[table].columns, row or (), strict=True))
    for other, other_table in tracker.list_absent_tables(key):
        [own_row] = (yield ReadSharedRows(other.view, [(other_table, key)])) or [None]
        if own_row is None or other is copy:
            continue
        new_row = tuple(map(values.get, other.tables[other_table].columns, own_row))
        # A partial step does not check that the view still shows the row.
        update = _create_step(other.view, (other_table, key, own_row, new_row), is_partial=True)
        step = Step((yield from _run_steps(update)).operations)
        if _is_move(trial := (yield from _run_steps(step)), copy.view, insertion):
            return step, trial
        deletion = _create_step(other.view, (other_table, key, own_row, None))
        reinsertion = yield from _run_steps(
            deletion, _create_step(other.view, (other_table, key, None, own_row))
        )
        replacement = yield from _run_steps(deletion, _create_step(copy.view, insertion))
        step = Step(statements=_derive_updates(tracker.scans.get_catalog(), reinsertion, replacement))
        if step.statements and _is_move(trial := (yield from _run_steps(step)), copy.view, insertion):
            return step, trial
    return None


def _create_step(view: str, change: RowChange, *, is_partial: bool = False) -> Step:
    return Step([], incoming=[(view, [change])], is_partial=is_partial)


def _run_steps(*steps: Step) -> Procedure[Trial]:
    trials: list[Trial] = yield RunTrials([TrialRequest(steps)])
    return trials[0]


def _is_move(trial: Trial, view: str, insertion: RowChange) -> bool:
    return insertion in trial.steps[0].changes.get(view, ()) and all(each[2] for each in trial.operations)


def _derive_updates(catalog: Catalog, reinsertion: Trial, replacement: Trial) -> list[Statement]:
    """Assign the columns that the two views' putbacks fill differently, such as those of their filters.

    Both trials delete the row first. A column whose value `reinsertion` does not restore is private.
    """
    old_rows = _index_rows(catalog, list(reinsertion.steps[0].operations), image_index=1)
    restored_rows, new_rows = (
        _index_rows(catalog, list(trial.steps[1].operations), image_index=2)
        for trial in (reinsertion, replacement)
    )
    statements = []
    for name, key in filter((restored_rows.keys() & new_rows.keys()).__contains__, old_rows):
        table = catalog.tables[name]
        images = zip(
            table.columns, old_rows[name, key], restored_rows[name, key], new_rows[name, key], strict=False
        )
        values = {
            column.name: new
            for column, old, restored, new in images
            if old == restored != new and not column.is_generated
        }
        if values:
            terms = [
                f"{quote_name(column)} = :p{index}"
                for index, column in enumerate([*values, *table.primary_key])
            ]
            assignments, condition = ", ".join(terms[: len(values)]), " AND ".join(terms[len(values) :])
            parameters = {f"p{index}": value for index, value in enumerate([*values.values(), *key])}
            sql = f"UPDATE {catalog.dialect.quote_table(name)} SET {assignments} WHERE {condition}"
            statements.append(Statement(sql, parameters, expected_row_count=1))
    return statements


def _index_rows(catalog: Catalog, operations: Operations, image_index: int) -> dict[tuple[str, Row], Row]:
    """Return the images by table and primary key."""
    rows = {}
    for operation in operations:
        table, row = catalog.tables.get(operation[0]), operation[image_index]
        if table and table.primary_key and row:
            names = [column.name for column in table.columns]
            rows[operation[0], tuple(row[names.index(name)] for name in table.primary_key)] = row
    return rows
