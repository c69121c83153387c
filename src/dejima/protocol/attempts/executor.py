"""Runs an attempt's trial, takes its locks, sends the resulting deltas and sets the verdict."""

from collections.abc import Container, Iterable
from dataclasses import dataclass
from random import Random

from dejima.changes import LockSet
from dejima.database.chunks import unpack_operations
from dejima.database.interface import (
    MISPREDICTED,
    PUTBACK_MISMATCH,
    Accepted,
    Database,
    Operations,
    Refused,
    Step,
    Trial,
)
from dejima.database.refusals import TRANSACTION_TOO_LARGE
from dejima.protocol.attempts.cascade import Output, Results, list_withdrawn
from dejima.protocol.attempts.hints import HintCodec
from dejima.protocol.attempts.input_search import find_alternatives
from dejima.protocol.attempts.participant_state import Execution, ParticipantState
from dejima.protocol.attempts.pipeline import concatenate_operations
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import Clock
from dejima.protocol.decision.consensus import Consensus
from dejima.protocol.decision.fencing import Fencing
from dejima.protocol.large.cascade import PackedCascade
from dejima.protocol.large.transfer import DeltaTransfer
from dejima.protocol.large.trials import LargeTrials
from dejima.protocol.liveness import FailureDetector, create_unreachable_refusal
from dejima.protocol.locks import LockTable
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.roster import Roster
from dejima.protocol.messages import COALESCED_BATCH, Batch, Delta, VoteType
from dejima.protocol.outbox import Outbox
from dejima.protocol.transactions.hot_keys import HotKeys
from dejima.protocol.transactions.table import Transaction, TransactionTable
from dejima.transactions import Refusal, Status

NON_CONVERGENT = "non_convergent"

MAX_OUTPUT_COUNT = 32
"""A cascade that makes one peer send this many times is treated as endless."""


def create_non_convergence_refusal(peer: str, groups: Iterable[str]) -> Refusal:
    message = f"the rules of groups {', '.join(sorted(groups))} do not converge on one value per shared row"
    return Refusal(Status.REJECTED, NON_CONVERGENT, message, peer)


def create_witness_refusal(peer: str) -> Refusal:
    message = f"peer {peer} cannot reach a majority of its witnesses"
    return Refusal(Status.UNAVAILABLE, "witnesses_unreachable", message, peer)


def _may_become_large(participation: ParticipantState) -> bool:
    """Return whether the next trial is the first, and has one cause: a client's write or a delta."""
    cause_count = len(participation.requests) + len(participation.cascade.list_deltas())
    return participation.execution is None and cause_count == 1 and not participation.awaited_hints


@dataclass(eq=False)
class Executor:
    _roster: Roster
    _clock: Clock
    _outbox: Outbox
    _random: Random
    _database: Database
    _detector: FailureDetector
    _fencing: Fencing
    _consensus: Consensus
    _groups: Groups
    _locks: LockTable
    _hot_keys: HotKeys
    _requests: TransactionTable
    _attempts: AttemptTable

    def __post_init__(self) -> None:
        self._hint_codec = HintCodec(self._roster, self._random)
        self.large_trials = LargeTrials(
            self._roster, self._clock, self._outbox, self._database, self._locks, self._attempts
        )
        self.transfer = DeltaTransfer(self._clock, self._outbox, self._detector, self._groups, self._attempts)
        message = "a delegated write does not match its prediction"
        refusal = Refusal(Status.OVERLOADED, MISPREDICTED, message, self._roster.name)
        self._mispredicted_result = Refused(refusal)

    def prefetch_trials(self, participations: Iterable[ParticipantState]) -> None:
        """Let a database server run the next trials of `participations` in one round trip."""
        self._database.prefetch_trials(
            [self._build_single_step(participation)]
            if batch is None
            else list(self._build_batch_steps(participation, batch)[0].values())
            for participation in participations
            if ((batch := participation.header.batch) is None or batch == COALESCED_BATCH)
            and not participation.execution
            and not participation.is_decided
            and not participation.cascade.is_packed
        )

    def execute_attempt(self, participation: ParticipantState) -> None:
        """Evaluate all inputs so far. Afterwards the attempt is decided, blocked or has a new verdict."""
        cascade, batch = participation.cascade, participation.header.batch
        predecessors: tuple[ParticipantState, ...] = ()
        if batch is not None and batch.host and self._roster.alliance.settings.pipelining:
            predecessors = self._attempts.pipeline.select_predecessors(participation, batch.host)
        base = concatenate_operations(predecessors)
        is_first = not cascade.checksums
        if not cascade.is_packed:
            results, trial = self._run_trial(participation, base)
            refusal = results[0].refusal if batch is None else None
            if refusal and refusal.code == TRANSACTION_TOO_LARGE and _may_become_large(participation):
                participation.cascade = PackedCascade(cascade.list_deltas())
                participation.verdict = VoteType.BLOCKED
                self._take_large_trial(participation, trial.locks)
                return
        elif finished := self._take_large_trial(participation, {}):
            results, trial = {0: finished.steps[0]}, finished
        else:
            participation.verdict = VoteType.BLOCKED
            return

        changed_groups = [group for result in results.values() for group in result.changes]
        if changed_groups and (refusal := self._check_availability(changed_groups)):
            participation.verdict, participation.refusals = VoteType.ABORTED, {0: refusal}
            participation.failed_steps = tuple(
                index
                for index, result in results.items()
                if result.changes and self._check_availability(list(result.changes)) == refusal
            )
            return
        if is_first and batch is None and self._hot_keys.hosts and self._divert(participation, trial):
            return
        if is_first and batch is not None and not batch.host and not self._may_coalesce(trial):
            participation.verdict = VoteType.ABORTED
            return
        is_local = is_first and not changed_groups
        if is_local and predecessors:
            predecessors, base = (), []
            results, trial = self._run_trial(participation, base)
            is_local = not any(result.changes for result in results.values())

        if not self._locks.acquire(participation, trial.locks, predecessors):
            self._outbox.counters["lock_waits"] += 1
            self._hot_keys.record_conflict(trial.locks, batch.host if batch else "")
            participation.verdict = VoteType.BLOCKED
            return
        cascade.needs_trial = False
        participation.execution = Execution(results, trial.operations, trial.chunks)
        participation.revision = None
        refusals = {index: result.refusal for index, result in results.items() if result.refusal}
        participation.refusals = refusals or None
        if is_local:
            self._attempts.commit_locally(participation)
            return
        if batch is not None and batch.host:
            participation.predecessors = predecessors
            self._attempts.pipeline.handle_execution(participation, batch.host)
            if batch.is_contended:
                self._hot_keys.record_conflict(trial.locks, batch.host)
        if not (cascade.outputs and self._retract_unjustified(participation, results, base)):
            self._propagate(participation, results)

    def _take_large_trial(self, participation: ParticipantState, expected_locks: LockSet) -> Trial | None:
        step = self._build_single_step(participation)
        return self.large_trials.take_trial(participation, step, expected_locks)

    def _run_trial(
        self, participation: ParticipantState, base: Operations, excluded_inputs: Container[int] = ()
    ) -> tuple[Results, Trial]:
        batch = participation.header.batch
        if batch is None:
            trial = self._database.run_trial([self._build_single_step(participation, excluded_inputs)], base)
            return {0: trial.steps[0]}, trial
        steps, unclaimed = self._build_batch_steps(participation, batch, excluded_inputs)
        trial = self._database.run_trial(list(steps.values()), base)
        results = dict(zip(steps, trial.steps, strict=True))
        for index, request in participation.requests.items():
            # Without a delta, the step would never reach the origin that has to run its SQL.
            if request.source is not None and not results[index].changes and not results[index].refusal:
                unclaimed.append(index)
        results.update(dict.fromkeys(unclaimed, self._mispredicted_result))
        return results, trial

    def _build_batch_steps(
        self, participation: ParticipantState, batch: Batch, excluded_inputs: Container[int] = ()
    ) -> tuple[dict[int, Step], list[int]]:
        """Return the steps to run, in index order, and the indexes of those whose ticket is spent."""
        steps = participation.cascade.build_steps(excluded_inputs)
        unclaimed = self._claim_tickets(participation, steps)
        for index, request in participation.requests.items():
            self._add_request(participation, index, steps.setdefault(index, Step()), request)
        for index in batch.probes & steps.keys():
            steps[index].is_probe = True
        return {index: steps[index] for index in sorted(steps.keys() - unclaimed)}, unclaimed

    def _build_single_step(
        self, participation: ParticipantState, excluded_inputs: Container[int] = ()
    ) -> Step:
        step = participation.cascade.build_steps(excluded_inputs).get(0) or Step()
        if participation.requests:
            self._add_request(participation, 0, step, participation.requests[0])
        if _may_become_large(participation):
            step.max_row_count = self._roster.max_inline_rows
        return step

    def _add_request(
        self, participation: ParticipantState, index: int, step: Step, request: Transaction
    ) -> None:
        """Make `step` run this peer's own form of a write.

        Step 0 reads the same state in every revision, so its SQL runs once and is then replayed. Later steps
        of a batch read what late inputs changed, so they run again, and the add-only check covers them.
        """
        previous = participation.execution and participation.execution.results.get(index)
        step.expected = request.forwarded_update
        if request.source is not None:
            step.prediction = request.source.update
        elif request.session_work is not None:
            step.replay = request.session_work[0]
        elif index == 0 and participation.client_result is not None:
            step.replay = participation.client_result.client_operations
        elif index == 0 and isinstance(previous, Accepted):
            participation.client_result = previous
            for chunk in participation.execution.chunks if participation.execution else ():
                previous.client_operations += unpack_operations(chunk)
            step.replay = previous.client_operations
        else:
            step.statements = request.statements

    def _claim_tickets(self, participation: ParticipantState, steps: dict[int, Step]) -> list[int]:
        """Bind the writes that this peer delegated to their steps. Return the steps whose ticket is spent."""
        batch = participation.header.batch
        assert batch is not None
        unclaimed = []
        for index, (ticket, path) in batch.tickets.items():
            if self._roster.name not in path or index not in steps or index in participation.requests:
                continue
            request = self._requests.by_ticket.get(ticket)
            if request is None or request.forwarded_update is None or request.attempt_id or request.outcome:
                unclaimed.append(index)
                continue
            participation.requests[index] = request
            if index not in batch.probes:
                request.attempt_id = participation.attempt_id
        return unclaimed

    def _check_availability(self, changed_groups: list[str]) -> Refusal | None:
        name = self._roster.name
        if not self._fencing.is_current or self._consensus.is_stalled:
            return create_witness_refusal(name)
        if self._groups.unstarted or self._detector.unreachable:
            for group in changed_groups:
                for member in self._groups.states[group].others:
                    if self._detector.is_unreachable(member):
                        return create_unreachable_refusal(member)
                if group in self._groups.unstarted:
                    return self._groups.create_refusal(group)
        return None

    def _may_coalesce(self, trial: Trial) -> bool:
        """Return False if one write would make another wait for a lock, a turn or other peers."""
        is_mixed = len({bool(result.changes) for result in trial.steps if not result.refusal}) > 1
        return not (
            is_mixed or self._hot_keys.find_host(trial.locks) or self._locks.has_conflict(trial.locks)
        )

    def _divert(self, participation: ParticipantState, trial: Trial) -> bool:
        """Move a shared write that needs a hot key to its contention queue."""
        request, result = participation.requests[0], trial.steps[0]
        host = self._hot_keys.find_host(trial.locks)
        if not host or not request.may_queue or not (result.changes or result.refusal):
            return False
        if result.changes and request.statements:
            self._hot_keys.queued_templates.put(request.get_template(), True)
        self._attempts.discard_attempt(participation)
        self._requests.contended.append((request, host))
        return True

    def _retract_unjustified(
        self, participation: ParticipantState, results: Results, base: Operations
    ) -> bool:
        """Retract and return True if the inputs, echoes excluded, no longer cause something that was sent."""
        cascade = participation.cascade
        if len(cascade.outputs) >= MAX_OUTPUT_COUNT:
            participation.verdict = VoteType.RETRACTED
            return True
        return self._retract_outputs(participation, cascade.outputs, results) or any(
            self._retract_outputs(
                participation,
                [output],
                self._run_trial(participation, base, cascade.list_derived_inputs(output.tag))[0],
            )
            for output in cascade.list_echoed_outputs()
        )

    def _retract_outputs(
        self, participation: ParticipantState, outputs: list[Output], results: Results
    ) -> bool:
        """Return whether `results` lack changes of `outputs`, and ask for hints that withhold those."""
        withdrawn = list_withdrawn(outputs, results)
        if withdrawn:
            participation.verdict = VoteType.RETRACTED
            # No wait changes what the client's SQL causes by itself.
            if not list_withdrawn([output for output in outputs if not output.input_count], results):
                hints = self._hint_codec.create_hints(withdrawn, results, participation.header.hints)
                participation.hints = tuple(dict.fromkeys([*participation.hints, *hints]))
        return bool(withdrawn)

    def _forward_alternatives(self, participation: ParticipantState) -> None:
        """Propagate each consistent subset of contradicting deltas, as if it had arrived first.

        One of them may derive from a peer that sent too early. That peer asks for a hint only if the
        others reach it. As always, a yes vote needs a trial of all inputs that justifies every output.
        """
        cascade = participation.cascade
        candidates, output_count = cascade.list_candidates(), len(cascade.outputs)

        def run_subset(subset: frozenset[int]) -> Results:
            step = Step(incoming=[candidates[index] for index in sorted(subset)])
            return {0: self._database.run_trial([step], []).steps[0]}

        for subset, results in find_alternatives(len(candidates), run_subset).items():
            caused = [output for output in cascade.outputs if subset.issuperset(range(output.input_count))]
            self._retract_outputs(participation, caused, results)
            if len(cascade.outputs) < MAX_OUTPUT_COUNT:
                self._send_deltas(participation, results)
        if len(cascade.outputs) > output_count:
            self._forward_alternatives(participation)

    def _propagate(self, participation: ParticipantState, results: Results) -> None:
        cascade, header = participation.cascade, participation.header
        participation.verdict = VoteType.YES
        if participation.refusals:
            probes = header.batch.probes if header.batch else frozenset()
            fatal = [
                index for index in participation.refusals.keys() - probes if cascade.is_step_shared(index)
            ]
            if fatal:
                # Other peers ran the later steps on top of the refused one, so their results are void.
                participation.verdict, first_index = VoteType.NO, min(fatal)
                results = {index: result for index, result in results.items() if index < first_index}
                is_contradicted = cascade.is_contradicted()
                is_mismatch = participation.refusals[first_index].code == PUTBACK_MISMATCH
                has_alternatives = header.batch is None and not (participation.requests or cascade.is_packed)
                if (is_contradicted or is_mismatch) and has_alternatives:
                    self._forward_alternatives(participation)
                if is_contradicted:
                    refusal = create_non_convergence_refusal(self._roster.name, cascade.checksums)
                    participation.refusals[first_index] = refusal
        if not participation.awaited_hints:
            self._send_deltas(participation, results)
            return
        self._send_deltas(
            participation, self._hint_codec.remove_withheld(results, participation.awaited_hints)
        )
        if not cascade.is_propagated(results):
            participation.verdict = VoteType.WAITING

    def _send_deltas(self, participation: ParticipantState, results: Results) -> None:
        cascade, header = participation.cascade, participation.header
        tag = self._random.getrandbits(63)
        if outgoing := cascade.add_output(results, tag):
            ancestors = cascade.list_ancestors()
            for group, steps in outgoing.items():
                state = self._groups.states[group]
                delta = Delta(header, group, state.fingerprint, tag, ancestors, steps)
                message = self.transfer.create_offer(delta) if cascade.is_packed else delta
                for member in state.others:
                    self._outbox.send(member, message)
