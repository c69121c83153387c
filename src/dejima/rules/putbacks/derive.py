"""Derives a share's omitted putbacks from its view, as SQL over `old` and `new` like a member's own."""

from functools import cached_property

from dejima.config.model import Share, SharedTable
from dejima.rules.putbacks.branches import list_branches
from dejima.rules.putbacks.mapping import BranchMapping
from dejima.rules.putbacks.policy import NotDerivableError, Policy
from dejima.rules.putbacks.writes import BranchWriter
from dejima.sql.catalog import Catalog


def _negate_guards(guards: list[str]) -> str:
    return f"NOT ({' AND '.join(guards)})"


class PutbackDeriver:
    """Combines the writes of a view's branches. The derive methods raise `NotDerivableError`."""

    def __init__(self, share: Share, shared_table: SharedTable, catalog: Catalog, policy: Policy) -> None:
        self._share = share
        self._shared_table = shared_table
        self._catalog = catalog
        self._policy = policy

    @cached_property
    def _writers(self) -> list[BranchWriter]:
        branches = list_branches(self._share.view or "", self._shared_table, self._catalog)
        mappings = [
            BranchMapping(branch, self._shared_table, self._catalog, self._policy) for branch in branches
        ]
        return [BranchWriter(mapping, is_only_branch=len(mappings) == 1) for mapping in mappings]

    def derive_operation(self, operation: str) -> list[str]:
        """Return the statements of "on_insert", "on_update" or "on_delete", or none if it is rejected."""
        if operation == "on_insert":
            return self._derive_insert([])
        if operation == "on_update":
            return self._derive_update()
        return [sql for writer in self._writers for sql in writer.derive_delete([])]

    def derive_key_update(self) -> list[str]:
        """Return the statements of an update that may also change the key, or none."""
        try:
            return self._writers[0].derive_key_update() if len(self._writers) == 1 else []
        except NotDerivableError:
            return []

    def derive_agreement_queries(self) -> list[str]:
        parents = [parent for writer in self._writers for parent in writer.parents]
        return [sql for parent in parents for sql in parent.derive_agreement_queries()]

    def list_unique_columns(self) -> set[str]:
        return {name for writer in self._writers for name in writer.list_unique_columns()}

    def _list_routes(self) -> list[tuple[BranchWriter, list[str]]]:
        """Return the branches that take inserts, with disjoint guards. The most specific branch is first."""
        if len(self._writers) == 1:
            return [(self._writers[0], [])]
        candidates: dict[frozenset[str], dict[str, BranchWriter]] = {}
        for writer in self._writers:
            candidates.setdefault(frozenset(writer.list_guards()), {}).setdefault(writer.table.name, writer)
        routes = []
        earlier_failures: list[str] = []
        for guards in sorted(candidates, key=len, reverse=True):
            writer = self._select_branch(candidates[guards])
            routes.append((writer, sorted(guards) + earlier_failures))
            earlier_failures.append(_negate_guards(sorted(guards)))
        return routes

    def _select_branch(self, writers: dict[str, BranchWriter]) -> BranchWriter:
        if len(writers) == 1:
            return next(iter(writers.values()))
        choices = {name: f"insert into {name}" for name in writers}
        return writers[self._policy.select_choice("branch", "an insert into the union", choices, None)]

    def _derive_insert(self, conditions: list[str]) -> list[str]:
        statements = []
        for writer, guards in self._list_routes():
            try:
                statements += writer.derive_insert(guards + conditions)
            except NotDerivableError as error:
                self._policy.add_rejection(f"an insert into {writer.table.name} is rejected", error)
        return statements

    def _derive_update(self) -> list[str]:
        if len(self._writers) == 1:
            return self._writers[0].derive_update([])
        updates = [sql for writer in self._writers for sql in writer.derive_update(writer.list_guards())]
        return updates + self._derive_moves()

    def _derive_moves(self) -> list[str]:
        """Move a row that no longer satisfies the guards of its branch, if that loses no private data."""
        if self._share.on_insert is not None or self._share.on_delete is not None:
            return []
        deletes = [
            sql
            for writer in self._writers
            if writer.list_guards() and (not writer.has_private_data() or self._policy.get_value("delete"))
            for sql in writer.derive_delete([_negate_guards(writer.list_guards())])
        ]
        is_absent = [f"NOT {writer.build_membership_test()}" for writer in self._writers]
        return deletes + self._derive_insert(is_absent) if deletes else []
