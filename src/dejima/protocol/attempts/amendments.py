"""Grants the rounds of amendments (see `dejima.engine.amendments`).

A member that would amend a step refuses it with `AMENDMENT_PENDING`. At quiescence the coordinator grants the
step's next round to one such member, so the amendments of a step have one order whatever the schedule.
"""

from collections.abc import Mapping

from dejima.engine.amendments.versions import AMENDMENT_PENDING, EARLY_ROUND, MAX_ROUND_COUNT
from dejima.protocol.messages import RoundGrant, Vote
from dejima.protocol.outbox import Outbox


class RoundGrants:
    def __init__(self, outbox: Outbox) -> None:
        self.amenders: set[str] = set()
        """The members that have asked for a round. They get `EARLY_ROUND`, which saves them a round trip."""
        self._outbox = outbox

    def grant_next_round(self, number: int, votes: Mapping[str, Vote], rounds: dict[str, int]) -> bool:
        """Return whether a member of the quiescent attempt gets a round. `rounds` has each one's last."""
        round_number = max(rounds.values(), default=EARLY_ROUND) + 1
        if round_number > EARLY_ROUND + MAX_ROUND_COUNT:
            return False
        granted_steps: set[int] = set()
        for peer in sorted(votes):
            refusals = votes[peer].refusals or {}
            steps = {index for index in refusals if refusals[index].code == AMENDMENT_PENDING} - granted_steps
            if steps:
                granted_steps |= steps
                rounds[peer] = round_number
                self.amenders.add(peer)
                self._outbox.counters["amendment_rounds"] += 1
                self._outbox.send(peer, RoundGrant(number, round_number, tuple(sorted(steps))))
        return bool(granted_steps)
