/*
 * Turns of a contention queue that update one row at two peers, each on the undecided results of the others.
 * Follows pipeline.py, Executor, Participant.send_vote and CoordinatorState.list_open_conditions.
 *
 * Safety: a peer applies a revision only to the state that the revision read.
 * Progress: every turn is applied or discarded everywhere, without any timeout.
 *
 * Turns start at any time and reach the peers in any order, which covers a host that is lost, restarted or
 * granting turns after a timeout. Any turn may also run outside the queue. A lower turn index is older.
 */
#include "common.pml"

#define PEER_COUNT 2

mtype = { COLLECTING, COMMITTED, ABORTED, YES, BLOCKED };

typedef Turn {
    mtype outcome = COLLECTING;
    byte voted_revisions[PEER_COUNT]; /* 0 unless the latest vote that the coordinator has is yes. */
    byte conditions[PEER_COUNT]; /* Of that vote: the predecessors that were undecided at its sender. */
    byte blocked_peers;
    bool is_wounded
};
Turn turns[TURN_COUNT];
byte queued_turns;
byte late_input_count;
bool is_stable; /* No more faults or late inputs. */

/* The row's value records which revision of each turn it reflects, in two bits for each turn. */
typedef Participation {
    mtype verdict = BLOCKED;
    bool needs_trial = true;
    byte revision; /* Numbers the executions from 1. */
    byte read_values[3]; /* By revision. */
    byte predecessors;
    bool is_prepared;
    byte earlier_turns[3] /* By revision. These turns get smaller timestamps. */
};

typedef Peer {
    Participation participations[TURN_COUNT];
    byte value;
    byte lock_holders, lock_waiters;
    byte decided, removed
};
Peer peers[PEER_COUNT];
hidden byte loop_index;

#define TURN turns[turn]
#define PEER peers[peer]
#define SELF PEER.participations[turn]
#define OLDER_TURNS (BIT(turn) - 1)
#define YES_BIT(other) ((PEER.participations[other].verdict == YES) << (other))
#define YES_TURNS (YES_BIT(0) | YES_BIT(1) | YES_BIT(TURN_COUNT - 1))

/* extend_predecessors, for an attempt that may follow younger ones. */
#ifdef FOLLOW_INVALID_EXECUTION
#define ELIGIBLE_TURNS OLDER_TURNS
#else
#define ELIGIBLE_TURNS YES_TURNS
#endif
#define EARLIER_TURNS (CONTAINS(queued_turns, turn) -> PEER.lock_holders & queued_turns : 0)
#define PREDECESSORS \
    (SELF.revision != 0 -> SELF.predecessors & ~PEER.removed : \
     ((EARLIER_TURNS & ~ELIGIBLE_TURNS) == 0 -> EARLIER_TURNS : 0))

#define IS_LOCK_AVAILABLE \
    (CONTAINS(PEER.lock_holders, turn) || \
     (PEER.lock_holders & ~PREDECESSORS | PEER.lock_waiters & OLDER_TURNS) == 0)
#define IS_UNDECIDED (!CONTAINS(PEER.decided, turn))
#define MAY_EXECUTE (IS_UNDECIDED && SELF.needs_trial && SELF.verdict != ABORTED)
#define MAY_VOTE (IS_UNDECIDED && TURN.outcome == COLLECTING)
#define CONDITIONS (SELF.predecessors & ~PEER.decided)
#define IS_SPECULATIVE (CONDITIONS != 0)
#define FOLLOWS_TURN(other) (CONTAINS(PEER.participations[other].predecessors, turn) << (other))
#ifdef SKIP_PREDECESSOR_WOUND
#define WAITING_TURNS PEER.lock_waiters
#else
#define WAITING_TURNS (PEER.lock_waiters | FOLLOWS_TURN(0) | FOLLOWS_TURN(1))
#endif

/* What the coordinator learns from a majority of witnesses. */
#define READ_REVISION(peer, other) \
    (peers[peer].participations[turn].read_values[TURN.voted_revisions[peer]] >> 2 * (other) & 3)
#if defined(IGNORE_CONDITIONS)
#define HAS_COMMITTED(peer, other) true
#elif defined(WATCH_ANY_REVISION)
#define HAS_COMMITTED(peer, other) (turns[other].outcome == COMMITTED)
#else
#define HAS_COMMITTED(peer, other) \
    (turns[other].outcome == COMMITTED && turns[other].voted_revisions[peer] == READ_REVISION(peer, other))
#endif
#define IS_MET(peer, other) (!CONTAINS(TURN.conditions[peer], other) || HAS_COMMITTED(peer, other))
#define HAS_YES_VOTE(peer) \
    (TURN.voted_revisions[peer] != 0 && IS_MET(peer, 0) && IS_MET(peer, 1) && IS_MET(peer, TURN_COUNT - 1))
#ifdef HIDE_SPECULATIVE_WAIT
#define IS_BLOCKED CONTAINS(PEER.lock_waiters, turn)
#else
#define IS_BLOCKED (CONTAINS(PEER.lock_waiters, turn) || IS_SPECULATIVE)
#endif

inline finish_turn(result) {
    TURN.outcome = result;
    TURN.is_wounded = false;
    TURN.blocked_peers = 0;
    TURN.conditions[0] = 0;
    TURN.conditions[1] = 0;
    if
    :: result == ABORTED -> TURN.voted_revisions[0] = 0; TURN.voted_revisions[1] = 0
    :: else
    fi
}

inline abort_successors() {
    for (loop_index : 0 .. TURN_COUNT - 1) {
        if
        :: CONTAINS(PEER.participations[loop_index].predecessors, turn) ->
            PEER.participations[loop_index].verdict = ABORTED
        :: else
        fi
    }
    skip
}

inline execute_turn() {
    SELF.predecessors = PREDECESSORS;
    SELF.revision++;
    SELF.read_values[SELF.revision] = PEER.value;
    for (loop_index : 0 .. TURN_COUNT - 1) {
        SELF.read_values[SELF.revision] = SELF.read_values[SELF.revision] |
            (CONTAINS(SELF.predecessors, loop_index) ->
             PEER.participations[loop_index].revision << 2 * loop_index : 0)
    }
#ifndef KEEP_SUCCESSORS_AFTER_EXECUTION
    abort_successors();
#endif
    PEER.lock_holders = PEER.lock_holders | BIT(turn);
    PEER.lock_waiters = PEER.lock_waiters & ~BIT(turn);
    SELF.needs_trial = false;
    SELF.is_prepared = false;
    SELF.verdict = YES
}

inline remove_participation() {
    for (loop_index : 1 .. 2) { SELF.read_values[loop_index] = 0; SELF.earlier_turns[loop_index] = 0 }
    PEER.lock_holders = PEER.lock_holders & ~BIT(turn);
    PEER.lock_waiters = PEER.lock_waiters & ~BIT(turn);
    PEER.removed = PEER.removed | BIT(turn);
    SELF.predecessors = 0;
    SELF.revision = 0;
    SELF.needs_trial = false;
    SELF.is_prepared = false
}

#define COMMITTED_REVISION TURN.voted_revisions[peer]

proctype Participant(byte turn, peer) {
end:
    do
    :: d_step { MAY_EXECUTE && IS_LOCK_AVAILABLE -> execute_turn() }
    :: d_step { MAY_EXECUTE && !IS_LOCK_AVAILABLE && !CONTAINS(PEER.lock_waiters, turn) ->
        PEER.lock_waiters = PEER.lock_waiters | BIT(turn)
    }
    /* A late input can also arrive after the proposal, so a decision can name a replaced revision. */
    :: d_step { !is_stable && late_input_count < MAX_LATE_INPUTS &&
                IS_UNDECIDED && SELF.revision == 1 && !SELF.needs_trial ->
        late_input_count++;
        SELF.needs_trial = true
    }
    :: d_step { IS_UNDECIDED && SELF.verdict == YES && !SELF.is_prepared ->
        SELF.is_prepared = true;
#ifdef IGNORE_WATCHED_TIMESTAMP
        SELF.earlier_turns[SELF.revision] = PEER.decided & ~PEER.removed
#else
        SELF.earlier_turns[SELF.revision] = (PEER.decided | SELF.predecessors) & ~PEER.removed
#endif
    }

    /* The coordinator receives a vote or a wound. It keeps a vote until the next one arrives. */
    :: d_step { MAY_VOTE && SELF.is_prepared && SELF.verdict == YES &&
                (TURN.voted_revisions[peer] != SELF.revision || TURN.conditions[peer] != CONDITIONS) ->
        TURN.conditions[peer] = CONDITIONS;
        TURN.voted_revisions[peer] = SELF.revision;
        TURN.blocked_peers = TURN.blocked_peers & ~BIT(peer)
    }
    :: d_step { MAY_VOTE && IS_BLOCKED && !CONTAINS(TURN.blocked_peers, peer) ->
        TURN.blocked_peers = TURN.blocked_peers | BIT(peer)
    }
    :: d_step { MAY_VOTE && SELF.verdict == ABORTED -> finish_turn(ABORTED) }
    :: d_step { MAY_VOTE && CONTAINS(PEER.lock_holders, turn) && (WAITING_TURNS & OLDER_TURNS) &&
                !TURN.is_wounded ->
        TURN.is_wounded = true
    }

    /* AttemptTable.discard_attempt and commit_revision. */
    :: d_step { IS_UNDECIDED && TURN.outcome == ABORTED ->
        PEER.decided = PEER.decided | BIT(turn);
        SELF.verdict = ABORTED;
#ifndef KEEP_SUCCESSORS_AFTER_ABORT
        abort_successors();
#endif
        remove_participation()
    }
    :: d_step { IS_UNDECIDED && TURN.outcome == COMMITTED ->
        if
#ifndef IGNORE_COMMITTED_REVISION
        :: COMMITTED_REVISION != SELF.revision -> SELF.verdict = ABORTED; abort_successors()
#endif
        :: else
        fi;
        PEER.decided = PEER.decided | BIT(turn)
    }
    :: d_step { CONTAINS(PEER.decided & ~PEER.removed, turn) &&
                (SELF.earlier_turns[COMMITTED_REVISION] & ~PEER.removed) == 0 ->
        assert(SELF.read_values[COMMITTED_REVISION] == PEER.value);
        PEER.value = PEER.value | COMMITTED_REVISION << 2 * turn;
        remove_participation()
    }

    :: atomic { timeout -> assert(CONTAINS(PEER.removed, turn)) }
    od
}

proctype Coordinator(byte turn) {
end:
    do
    :: d_step { TURN.outcome == COLLECTING && HAS_YES_VOTE(0) && HAS_YES_VOTE(1) ->
        finish_turn(COMMITTED)
    }
    :: d_step { !is_stable && TURN.outcome == COLLECTING -> finish_turn(ABORTED) }
    :: d_step { TURN.is_wounded && TURN.blocked_peers != 0 -> finish_turn(ABORTED) }
    od
}

init {
    byte turn, peer;
    atomic {
        for (turn : 0 .. TURN_COUNT - 1) {
            if
            :: queued_turns = queued_turns | BIT(turn)
            :: skip
            fi;
            run Coordinator(turn);
            for (peer : 0 .. PEER_COUNT - 1) { run Participant(turn, peer) }
        }
    }
    is_stable = true
}
