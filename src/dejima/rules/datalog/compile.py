"""Binds a share's rule file to its shared table and to the member's schema."""

from collections.abc import Iterator, Set
from contextlib import contextmanager
from pathlib import Path

from dejima.config.document import read_text
from dejima.config.model import Share, SharedTable
from dejima.errors import ConfigurationError
from dejima.rules.datalog.loading import load_program
from dejima.rules.datalog.parser import TYPE_NAMES
from dejima.rules.datalog.program import DatalogError, Declaration
from dejima.rules.datalog.putback import DatalogPutback
from dejima.rules.datalog.sources import SourceTable
from dejima.rules.datalog.view_sql import ViewRenderer
from dejima.rules.putbacks.form import Putback
from dejima.sql.catalog import Catalog


class DatalogShare:
    """The constructor and the methods raise `ConfigurationError`."""

    def __init__(self, share: Share, shared_table: SharedTable, catalog: Catalog) -> None:
        self._file = share.datalog or ""
        self._table_name = f"{share.group}.{share.table}"
        self._shared_table = shared_table
        self._catalog = catalog
        with self._locate_errors():
            self._program = program = load_program(share.datalog_text or read_text(Path(self._file)))
            self._sources = {name: SourceTable(source, catalog) for name, source in program.sources.items()}
            self._columns = _match_view_columns(program.view, shared_table)

    def render_view(self) -> str:
        with self._locate_errors():
            renderer = ViewRenderer(self._program, self._sources, self._catalog.dialect)
            return renderer.render_predicate(self._program.view.name, self._columns)

    def render_constraints(self, table_names: Set[str]) -> list[tuple[int, str]]:
        """Return the line and a query for the violations of each constraint that reads one of the tables."""
        program = self._program
        names = [name for name in self._sources if name in table_names]
        predicates, renderer = (
            program.find_dependents(names),
            ViewRenderer(program, self._sources, self._catalog.dialect),
        )
        with self._locate_errors():
            return [
                (rule.head.position[0], sql)
                for rule in program.constraints
                if any(atom.predicate in predicates for atom in rule.atoms)
                for sql in renderer.render_constraint(rule)
            ]

    def compile_putback(self) -> Putback:
        with self._locate_errors():
            program = DatalogPutback(
                self._program,
                self._sources,
                self._shared_table,
                self._columns,
                self._table_name,
                self._catalog,
            )
        return Putback(self._table_name, program=program, updates_keys=True, notes=tuple(self._program.notes))

    @contextmanager
    def _locate_errors(self) -> Iterator[None]:
        try:
            yield
        except DatalogError as error:
            raise ConfigurationError(self._file, error.location, error.cause, error.fix) from None
        except RecursionError:
            cause, fix = "the rules are nested too deeply", "nest fewer helper predicates"
            raise ConfigurationError(self._file, "(file)", cause, fix) from None


def _match_view_columns(view: Declaration, shared_table: SharedTable) -> list[str]:
    """Return the shared column of each view column: by name, or by position if no name contradicts that."""
    names = list(view.columns if view.columns.keys() == shared_table.columns.keys() else shared_table.columns)
    pairs = list(zip(view.columns, names, strict=False))
    if len(names) != len(view.columns) or any(own != name and own in names for own, name in pairs):
        cause = (
            f"the view has the columns ({', '.join(view.columns)}), but the shared table ({', '.join(names)})"
        )
        raise DatalogError(view.position, cause, "declare the columns of the shared table")
    for own, name in pairs:
        if (expected := view.columns[own]) is not (actual := shared_table.columns[name]):
            cause = f"view column {own} has type {TYPE_NAMES[expected]}, but the shared column is {actual}"
            raise DatalogError(view.position, cause, f'change either, or declare {name} = "{expected}"')
    return names
