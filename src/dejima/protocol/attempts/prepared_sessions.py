"""Prepares the database transaction of a session whose effects cannot be replayed."""

from collections.abc import Callable
from functools import partial

from dejima.engine.interface import Commit
from dejima.engine.jobs import DiscardPrepared, PrepareSession
from dejima.model.transactions import Refusal
from dejima.protocol.attempts.participant_state import ParticipantState, Phase
from dejima.protocol.identifiers import format_attempt_id
from dejima.protocol.job_queue import JobQueue

PrepareCallback = Callable[[Refusal | None], None]


class SessionPreparer:
    """No trial can use a prepared session, so this is the last step before its commit becomes final."""

    def __init__(self, jobs: JobQueue) -> None:
        self._jobs = jobs
        self._running: set[ParticipantState] = set()

    def prepare_session(
        self, participation: ParticipantState, commit: Commit, on_result: PrepareCallback
    ) -> None:
        """Unless the attempt ends first, call `on_result` once. Ignore calls while the job runs."""
        assert participation.connection_id is not None
        if participation not in self._running:
            self._running.add(participation)
            job = PrepareSession(participation.connection_id, commit)
            self._jobs.submit_job(job, partial(self._handle_result, participation, on_result))

    def discard_session(self, participation: ParticipantState) -> None:
        """Roll back whatever the database has prepared for an aborted attempt."""
        self._jobs.submit_job(DiscardPrepared(format_attempt_id(participation.attempt_id)), lambda _: None)

    def _handle_result(
        self, participation: ParticipantState, on_result: PrepareCallback, refusal: Refusal | None
    ) -> None:
        self._running.remove(participation)
        participation.needs_prepare, participation.may_be_prepared = refusal is not None, True
        if participation.phase is Phase.DISCARDED:
            self.discard_session(participation)
        else:
            on_result(refusal)
