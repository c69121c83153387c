"""Checks P1 to P5 from what the databases showed and the clients received, without protocol state.

The peers' commit sequences must merge into one order. The reference model runs the transactions in that
order, and must reproduce every observed database state and every result.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence

from dejima.model.transactions import Outcome, Status
from dejima.protocol.membership.resynchronization import RESYNCHRONIZATION_ID
from dejima.protocol.membership.suspension.state import is_suspension
from dejima.verification.simulation.actions import RejectionError, Rows, UpdatePair
from dejima.verification.simulation.clients import Transaction
from dejima.verification.simulation.cluster import Cluster
from dejima.verification.simulation.database import AppliedCommit
from dejima.verification.simulation.layout import PAIR_SIDES, Layout
from dejima.verification.simulation.orders import merge_orders
from dejima.verification.simulation.reference import ReferenceModel, ReferenceResult
from dejima.verification.simulation.scheduler import ViolationError
from dejima.verification.simulation.state import State, get_listed_item, get_zone, parse_state
from dejima.verification.simulation.tags import find_tags

_MODELLED_CODES = ("check_violation", "rule_rejected", "unexpected_row_count")
_PRIVATE_TABLES = ("counter", "zone_policy")


def check_safety(layout: Layout, cluster: Cluster, transactions: Mapping[int, Transaction]) -> None:
    """Raise `ViolationError` unless the run kept P1 to P5. The cluster must be idle."""
    histories = {name: peer.list_commits() for name, peer in cluster.peers.items()}
    lost_numbers: set[int] = set()
    lost_steps: dict[str, list[int]] = {}
    for name, peer in cluster.peers.items():
        if peer.history_before_rollback is not None:
            lost_numbers |= {*_list_numbers(peer.history_before_rollback)} - {*_list_numbers(histories[name])}
            for key in peer.lost_votes.keys() - {commit.transaction_id for commit in histories[name]}:
                lost_steps[key] = _list_numbers([peer.lost_votes[key]])
    forked_peers = [name for name, peer in cluster.peers.items() if peer.has_forked_history()]
    for name, history in histories.items() if forked_peers else ():
        if numbers := lost_numbers.intersection(_list_numbers(history)):
            raise ViolationError(f"P1: {forked_peers} served without the transactions {numbers} of {name}")
    _SafetyChecker(layout, transactions, histories, lost_numbers, lost_steps, forked_peers).check_histories()


def check_copies(cluster: Cluster) -> None:
    """Raise `ViolationError` unless each group's members show equal rows. The cluster must be idle."""
    for group_name, group in cluster.alliance.groups.items():
        for table in group.tables:
            sql = f"SELECT * FROM {group_name}_{table} ORDER BY 1"
            copies = [cluster.peers[name].database.storage.select_rows(sql) for name in group.members]
            if any(copy != copies[0] for copy in copies):
                raise ViolationError(f"P2: {group.members} show {group_name}_{table} as {copies}")


def _list_numbers(commits: Iterable[AppliedCommit]) -> list[int]:
    """Return the transaction numbers in the row images of `commits`, in order of first occurrence."""
    tags = (tag for commit in commits for tag in find_tags(commit.operations))
    return list(dict.fromkeys(number for number, _ in tags if number))


def _get_result_rows(transaction: Transaction, outcome: Outcome) -> list[Rows]:
    results = outcome.results if transaction.session_results is None else transaction.session_results
    return [list(map(tuple, result.rows)) for result in results]


class _SafetyChecker:
    def __init__(
        self,
        layout: Layout,
        transactions: Mapping[int, Transaction],
        histories: Mapping[str, Sequence[AppliedCommit]],
        lost_numbers: Collection[int],
        lost_steps: Mapping[str, list[int]],
        forked_peers: Collection[str],
    ) -> None:
        """`lost_numbers` are the local writes that were lost with a database and its log.

        `lost_steps` are the writes of each attempt that such a peer voted for and never applied. Its private
        steps appear in no history, but the shared steps after them have read their rows.

        The histories of `forked_peers` lead to their resynchronization, which must keep their private rows.
        """
        self._forked_peers = forked_peers
        self._lost_steps = lost_steps
        self._model = ReferenceModel(layout)
        self._transactions = transactions
        # A commit without an identifier only stores a rejection.
        self._histories = {
            name: [commit for commit in history if commit.transaction_id or commit.operations]
            for name, history in histories.items()
        }
        self._unrepaired_peers = {
            name
            for name, history in histories.items()
            if any(commit.transaction_id == RESYNCHRONIZATION_ID for commit in history)
        }
        """Until its resynchronization, such a peer may lack commits that it had voted for."""
        self._lost_numbers = lost_numbers
        self._layout = layout
        self._replayed_numbers: set[int] = set()
        self._epochs: dict[str, int] = {}
        self._unexplained_outcomes = self._list_outcomes_without_effect()

    def check_histories(self) -> None:
        commits_by_id: defaultdict[str, dict[str, AppliedCommit]] = defaultdict(dict)
        for name, history in self._histories.items():
            for commit in history:
                if commits_by_id[commit.transaction_id].setdefault(name, commit) is not commit:
                    raise ViolationError(f"P5: {name} applied {commit.transaction_id} twice")
        orders = ([commit.transaction_id for commit in history] for history in self._histories.values())
        self._explain_outcomes()
        for transaction_id in merge_orders(orders, RESYNCHRONIZATION_ID):
            self._replay_commit(commits_by_id[transaction_id], self._lost_steps.get(transaction_id, []))
        self._check_unexplained_outcomes()

    def _replay_commit(self, commits: Mapping[str, AppliedCommit], lost_steps: list[int]) -> None:
        """Replay one atomic batch of client transactions, given its commit at each peer."""
        if any(commit.epochs for commit in commits.values()):
            self._replay_switch(commits)
        elif len({name in self._model.suspended_peers for name in commits}) > 1:
            transaction_id = next(iter(commits.values())).transaction_id
            raise ViolationError(
                f"P3: suspended and active peers have applied {transaction_id}: {[*commits]}"
            )
        orders = [
            [number for number in numbers if number not in self._replayed_numbers]
            for numbers in (*(_list_numbers([commit]) for commit in commits.values()), lost_steps)
        ]
        for number in merge_orders(orders):
            self._replayed_numbers.add(number)
            self._replay_transaction(self._transactions[number], commits)
            self._explain_outcomes()
        for name, commit in commits.items():
            self._check_state(name, commit)

    def _replay_switch(self, commits: Mapping[str, AppliedCommit]) -> None:
        """A member that resumes gets the net effect of all that it has missed, in this one commit."""
        for member, epoch in (each for commit in commits.values() for each in commit.epochs.items()):
            self._epochs[member] = max(epoch, self._epochs.get(member, 0))
        suspended_peers = frozenset(member for member, epoch in self._epochs.items() if is_suspension(epoch))
        for member in self._model.suspended_peers - suspended_peers:
            if member not in commits and member not in self._unrepaired_peers:
                raise ViolationError(f"P2: {member} has resumed without a catch-up")
            try:
                if member in commits:
                    self._model.catch_up(member)
            except RejectionError as error:
                raise ViolationError(f"P4: {member} has resumed, although {error}") from None
        self._model.suspended_peers = suspended_peers
        self._explain_outcomes()

    def _check_suspended_origin(self, transaction: Transaction, state: State) -> None:
        """`state` is the origin's after `transaction`."""
        previous = self._model.states[transaction.origin]
        zones = {
            zone for each in self._layout.groups_by_peer[transaction.origin].values() for zone in each.zones
        }
        for _, item_id in (
            key for key in {*state, *previous} if key[0] == "item" and get_zone(key[1]) in zones
        ):
            old, new = get_listed_item(previous, item_id), get_listed_item(state, item_id)
            if (old and old.writer) != (new and new.writer):
                raise ViolationError(f"P4: {transaction} changed a shared item at a suspended member")

    def _execute_transaction(self, transaction: Transaction) -> ReferenceResult:
        return self._model.execute_transaction(transaction.origin, transaction.actions, transaction.number)

    def _replay_transaction(self, transaction: Transaction, commits: Mapping[str, AppliedCommit]) -> None:
        try:
            execution = self._execute_transaction(transaction)
        except RejectionError as error:
            raise ViolationError(f"P4: {transaction} was applied, although {error}") from None
        for name in execution.states:
            if name not in commits and name not in self._unrepaired_peers:
                raise ViolationError(f"P2: {transaction} was applied at {list(commits)}, but not at {name}")
        if transaction.origin in self._model.suspended_peers & execution.states.keys():
            self._check_suspended_origin(transaction, execution.states[transaction.origin])
        self._model.states.update(execution.states)
        affected = [commits[name] for name in execution.states if name in commits] or commits.values()
        apply_indexes = [commit.event_index for commit in affected]
        for event_index, outcome in transaction.replies:
            if outcome.status is Status.COMMITTED:
                if event_index < max(apply_indexes):
                    raise ViolationError(f"P1: {transaction} was acknowledged before every peer applied it")
                if (rows := _get_result_rows(transaction, outcome)) != execution.results:
                    raise ViolationError(f"P3: {transaction} returned {rows}, expected {execution.results}")
            elif outcome.status is not Status.PENDING and event_index > min(apply_indexes):
                raise ViolationError(f"P4: {transaction} was applied, and then refused with {outcome.error}")
        if transaction.status not in (Status.COMMITTED, Status.PENDING):
            refusal = transaction.replies[-1].outcome.error
            raise ViolationError(f"P4: {transaction} was refused with {refusal}, and then applied")

    def _check_state(self, name: str, commit: AppliedCommit) -> None:
        if commit.rows is None:
            return
        actual, expected = parse_state(commit.rows), self._model.states[name]
        if commit.transaction_id == RESYNCHRONIZATION_ID:
            if name in self._forked_peers:
                self._check_private_rows(name, actual)
            # Private data may be lost. Wrong shared rows would fail a later write or `check_copies`.
            self._model.states[name] = actual
            self._unrepaired_peers.remove(name)
            self._explain_outcomes()
        elif actual != expected:
            differences = [
                f"{key} is {actual.get(key)}, expected {expected.get(key)}"
                for key in sorted({*actual, *expected})
                if actual.get(key) != expected.get(key)
            ]
            raise ViolationError(
                f"P3: after {commit.transaction_id}, {name} differs from serial execution: {differences}"
            )

    def _check_private_rows(self, name: str, actual: State) -> None:
        expected = self._model.states[name]
        shared_zones = {zone for group in self._layout.groups_by_peer[name].values() for zone in group.zones}
        for key in sorted({*actual, *expected}):
            table, row_id = key
            is_private_item = table == "item" and get_zone(row_id) not in shared_zones
            if (is_private_item or table in _PRIVATE_TABLES) and actual.get(key) != expected.get(key):
                raise ViolationError(f"P1: the resynchronization of {name} changed the private row {key}")

    def _list_outcomes_without_effect(self) -> list[tuple[Transaction, Outcome]]:
        """Return the rejections, and the commits that left no tag. Some serial state must explain each."""
        applied = {number for history in self._histories.values() for number in _list_numbers(history)}
        applied.update(self._lost_numbers)
        return [
            (transaction, outcome)
            for transaction in self._transactions.values()
            for _, outcome in transaction.replies
            if (outcome.status is Status.COMMITTED and transaction.number not in applied)
            or (outcome.status is Status.REJECTED and not self._is_non_convergent(transaction, outcome))
            or outcome.status is Status.INVALID
        ]

    def _is_non_convergent(self, transaction: Transaction, outcome: Outcome) -> bool:
        """Whether `outcome` is a rejection that is permitted whatever the data."""
        assert outcome.error is not None
        changes_both_sides = any(
            isinstance(action, UpdatePair) and action.sides == PAIR_SIDES for action in transaction.actions
        )
        return (
            outcome.error.code in ("non_convergent", "putback_mismatch")
            and changes_both_sides
            and not self._layout.can_converge(transaction.origin)
        )

    def _explain_outcomes(self) -> None:
        self._unexplained_outcomes = [
            entry for entry in self._unexplained_outcomes if not self._is_explained(*entry)
        ]

    def _is_explained(self, transaction: Transaction, outcome: Outcome) -> bool:
        try:
            execution = self._execute_transaction(transaction)
        except RejectionError:
            return outcome.status is Status.REJECTED
        if outcome.error and execution.may_be_rejected:
            return outcome.error.code in _MODELLED_CODES
        expected = ReferenceResult({}, _get_result_rows(transaction, outcome))
        return outcome.status is Status.COMMITTED and execution == expected

    def _check_unexplained_outcomes(self) -> None:
        for transaction, outcome in self._unexplained_outcomes:
            if outcome.status is Status.COMMITTED and any(result.row_count for result in outcome.results):
                raise ViolationError(f"P1: {transaction} was acknowledged, but no peer has it")
            # The model lacks the states that lost local writes produced at their origins.
            peers = {transaction.origin, outcome.error and outcome.error.peer}
            has_lost_state = any(self._transactions[number].origin in peers for number in self._lost_numbers)
            if not has_lost_state or (outcome.error and outcome.error.code not in _MODELLED_CODES):
                raise ViolationError(f"P3: no serial state explains why {transaction} got {outcome}")
