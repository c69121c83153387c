"""Sends the changes of an execution to their groups, and derives the type of its vote."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass
from random import Random

from msgspec import structs

from dejima.config.model import MIN_WIDE_GROUP_SIZE
from dejima.engine.amendments.versions import AMENDMENT_PENDING
from dejima.engine.interface import PUTBACK_MISMATCH, Accepted, Step
from dejima.model.transactions import Refusal
from dejima.protocol.attempts.amendments import RoundGrants
from dejima.protocol.attempts.cascade import Cascade, Output, Results, list_withdrawn
from dejima.protocol.attempts.hints import HintCodec, list_partial_changes
from dejima.protocol.attempts.input_search import find_alternatives
from dejima.protocol.attempts.partial_inputs import PartialInputFilter, may_be_partial
from dejima.protocol.attempts.participant_state import Execution, ParticipantState
from dejima.protocol.attempts.steps import StepBuilder
from dejima.protocol.attempts.transfer import DeltaTransfer
from dejima.protocol.attempts.trials import AttemptTrials
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Batch, Delta, VoteType
from dejima.protocol.outbox import Outbox
from dejima.protocol.refusals import ROW_CONSTRAINT_CODES, RULE_CODES, create_non_convergence_refusal
from dejima.protocol.trial_runner import Evaluation
from dejima.rules.putbacks.form import RULE_REJECTED

MAX_OUTPUT_COUNT = 32
"""A cascade that makes one peer send this many times is treated as endless."""


def _find_own_refusal(refusal: Refusal, trials: dict[frozenset[int], Results]) -> Refusal | None:
    """Return a refusal that needs no contradiction. `refusal` is of all deltas, and `trials` of subsets."""
    if refusal.code in ROW_CONSTRAINT_CODES:
        return refusal
    # A `reject` rule sees only the last of contradicting values, whereas each one meets the triggers.
    codes = {RULE_REJECTED, refusal.code}.intersection(RULE_CODES)
    single_refusals = (results[0].refusal for subset, results in trials.items() if len(subset) == 1)
    return next((each for each in single_refusals if each and each.code in codes), None)


def _select_steps(batch: Batch, steps: Collection[int]) -> Batch:
    """Return what the receivers of `steps` may know of `batch`."""
    tickets = {index: batch.tickets[index] for index in steps}
    return structs.replace(batch, probes=batch.probes.intersection(steps), tickets=tickets)


def _add_transferred_changes(cascade: Cascade, released: Results, results: Results) -> Results:
    """Return `released` with the origins' own changes, without which no origin sends its other deltas."""
    released = released.copy()
    for index, result in results.items():
        group, transferred = cascade.transferred_changes[index]
        if type(kept := released[index]) is Accepted and group not in kept.changes:
            known = set(transferred)
            changes = [change for change in result.changes.get(group, ()) if change in known]
            released[index] = structs.replace(kept, changes=kept.changes | {group: changes})
    return released


@dataclass(eq=False)
class Propagator:
    _membership_view: MembershipView
    _outbox: Outbox
    _random: Random
    _groups: Groups
    _steps: StepBuilder
    _trials: AttemptTrials
    _transfer: DeltaTransfer
    _round_grants: RoundGrants

    def __post_init__(self) -> None:
        self._hint_codec = HintCodec(self._membership_view, self._random)
        self._partial_inputs = PartialInputFilter(self._membership_view)

    def propagate_with_checks(
        self, participation: ParticipantState, execution: Execution
    ) -> Evaluation[None]:
        """Like `propagate_changes`, for an execution that has refusals or follows earlier outputs."""
        cascade, batch, results = participation.cascade, participation.header.batch, execution.results
        if cascade.outputs and (yield from self._retract_unjustified(participation, results)):
            execution.vote_type = VoteType.RETRACTED
            return
        refused = execution.refusals.keys() - (batch.probes if batch else ())
        if fatal := [index for index in refused if cascade.is_step_shared(index)]:
            # Other peers ran the later steps on top of the refused one, so their results are void.
            execution.vote_type, first_index = VoteType.NO, min(fatal)
            results = {index: result for index, result in results.items() if index < first_index}
            is_contradicted = cascade.is_contradicted()
            is_mismatch = execution.refusals[first_index].code == PUTBACK_MISMATCH
            has_alternatives = batch is None and not (participation.transactions or cascade.is_packed)
            is_amending = execution.refusals[first_index].code == AMENDMENT_PENDING
            if (
                is_contradicted
                and is_amending
                and has_alternatives
                and self._retract_partial_outputs(participation)
            ):
                execution.vote_type = VoteType.RETRACTED
            trials: dict[frozenset[int], Results] = {}
            if (is_contradicted or is_mismatch) and has_alternatives:
                yield from self._forward_alternatives(participation, execution, trials)
            if own_refusal := _find_own_refusal(execution.refusals[first_index], trials):
                execution.refusals[first_index] = own_refusal
            elif is_contradicted:
                refusal = create_non_convergence_refusal(self._membership_view.name, cascade.checksums)
                execution.refusals[first_index] = refusal
        self.propagate_changes(participation, execution, results)

    def propagate_changes(
        self, participation: ParticipantState, execution: Execution, results: Results
    ) -> None:
        """Send the new changes of `results`, except those that a later input may replace."""
        if not (participation.awaited_hints or may_be_partial(participation, results)):
            return self._send_deltas(participation, results)
        cascade = participation.cascade
        if cascade.sole_steps and not (cascade.outputs or cascade.pending_deltas or cascade.input_count > 1):
            results = self._partial_inputs.release_sole_steps(participation, results)
        released = results
        if participation.may_withhold:
            released, execution.awaited_peers = self._partial_inputs.remove_withheld(participation, results)
        if participation.awaited_hints:
            released = self._hint_codec.remove_withheld(released, participation.awaited_hints)
        if participation.may_defer:
            undeferred = released
            released, completing_peers = self._partial_inputs.remove_deferred(participation, undeferred)
        if released is not results and cascade.transferred_changes:
            released = _add_transferred_changes(cascade, released, results)
        self._send_deltas(participation, released)
        if participation.may_defer and not (released is undeferred or cascade.is_propagated(undeferred)):
            execution.completing_peers = completing_peers
        if released is not results and not cascade.is_propagated(results):
            execution.vote_type = VoteType.WAITING
            execution.last_withheld_step = max(
                index for index in results if not cascade.is_propagated({index: results[index]})
            )
            states = (self._groups.states[each] for each in cascade.iterate_untold_groups(results))
            execution.pending_receivers = tuple(sorted({member for each in states for member in each.others}))

    def _retract_unjustified(self, participation: ParticipantState, results: Results) -> Evaluation[bool]:
        """Return whether the inputs, echoes excluded, no longer cause something that was sent."""
        cascade = participation.cascade
        if len(cascade.outputs) >= MAX_OUTPUT_COUNT or self._retract_outputs(
            participation, cascade.outputs, results
        ):
            return True
        for output in cascade.list_echoed_outputs():
            steps = self._steps.build_steps(participation, cascade.list_derived_inputs(output.tag))
            results = yield from self._trials.run_until_valid(participation, steps)
            if self._retract_outputs(participation, [output], results):
                return True
        return False

    def _retract_outputs(
        self, participation: ParticipantState, outputs: list[Output], results: Results
    ) -> bool:
        """Return whether `results` lack changes of `outputs`, and ask for hints that withhold those."""
        withdrawn = list_withdrawn(outputs, results)
        # No wait changes what the client's SQL causes by itself.
        if withdrawn and not list_withdrawn(
            [output for output in outputs if not output.input_count], results
        ):
            hints = self._hint_codec.create_hints(withdrawn, results, participation.header.hints)
            participation.hints = tuple(dict.fromkeys([*participation.hints, *hints]))
        return bool(withdrawn)

    def _retract_partial_outputs(self, participation: ParticipantState) -> bool:
        """Like `_retract_outputs`, for a step that has no result until it gets a round."""
        cascade = participation.cascade
        sent = [(group, steps[0]) for output in cascade.outputs for group, steps in output.groups.items()]
        withdrawn = list_partial_changes(sent, cascade.list_candidates())
        hints = self._hint_codec.create_hints(withdrawn, {}, participation.header.hints)
        participation.hints = tuple(dict.fromkeys([*participation.hints, *hints]))
        return bool(withdrawn)

    def _forward_alternatives(
        self, participation: ParticipantState, execution: Execution, trials: dict[frozenset[int], Results]
    ) -> Evaluation[None]:
        """Propagate each consistent subset of contradicting deltas, as if it had arrived first.

        One of them may derive from a peer that sent too early. That peer asks for a hint only if the
        others reach it. As always, a yes vote needs a trial of all inputs that justifies every output.
        """
        cascade = participation.cascade
        candidates, output_count = cascade.list_candidates(), len(cascade.outputs)

        def run_subset(subset: frozenset[int]) -> Evaluation[Results]:
            step = Step(incoming=[candidates[index] for index in sorted(subset)], is_alternative=True)
            step.origin = participation.header.coordinator
            return self._trials.run_until_valid(participation, {0: step})

        alternatives = yield from find_alternatives(len(candidates), run_subset, trials)
        for subset, results in alternatives.items():
            caused = [output for output in cascade.outputs if subset.issuperset(range(output.input_count))]
            if self._retract_outputs(participation, caused, results):
                execution.vote_type = VoteType.RETRACTED
            if len(cascade.outputs) < MAX_OUTPUT_COUNT:
                released = self._partial_inputs.filter_alternative(
                    participation, candidates, alternatives, subset
                )
                self._send_deltas(participation, released)
        if len(cascade.outputs) > output_count:
            yield from self._forward_alternatives(participation, execution, trials)
        elif participation.may_withhold and not all(map(cascade.is_propagated, alternatives.values())):
            execution.vote_type = VoteType.WAITING

    def _is_sole_amender(self, participation: ParticipantState, receivers: Sequence[str]) -> bool:
        """Return whether the attempt's first deltas have one receiver in a group, which amends."""
        is_first = not participation.cascade.input_count and len(participation.cascade.outputs) == 1
        return is_first and len(receivers) == 1 and receivers[0] in self._round_grants.amenders

    def _send_deltas(self, participation: ParticipantState, results: Results) -> None:
        cascade, tag = participation.cascade, self._random.getrandbits(63)
        if outgoing := cascade.add_output(results, tag):
            ancestors = cascade.list_ancestors()
            for group, steps in outgoing.items():
                state = self._groups.states[group]
                if (group_size := len(state.others) + 1) >= MIN_WIDE_GROUP_SIZE:
                    cascade.wide_group_size = max(cascade.wide_group_size, group_size)
                header = participation.header
                if header.batch is not None and header.batch.is_transferred:
                    header = structs.replace(header, batch=_select_steps(header.batch, steps))
                delta = Delta(header, group, state.fingerprint, tag, ancestors, steps)
                delta.is_only_delta = header.may_transfer and len(outgoing) == len(state.others) == 1
                for index in steps:
                    if type(result := results[index]) is not Accepted:
                        continue
                    if group in result.provisional_groups:
                        delta.provisional_steps += (index,)
                    if result.side_effects:
                        items = result.side_effects.items()
                        delta.side_effects += tuple(
                            (index, *item) for item in items if item[0].group == group
                        )
                if participation.transactions:
                    delta.key_digests = {
                        index: transaction.key_digest
                        for index, transaction in participation.transactions.items()
                        if transaction.key_digest and index in steps
                    }
                    if self._round_grants.amenders and self._is_sole_amender(participation, state.others):
                        delta.amendable_steps = tuple(
                            each for each in steps if len(results[each].changes) == 1
                        )
                message = self._transfer.create_offer(delta) if cascade.is_packed else delta
                for member in state.others:
                    self._outbox.send(member, message)
