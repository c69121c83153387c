/*
 * The commit order: timestamp agreement with floors and leads, together with lock waits, wounds and pipelining.
 * Follows ordering.py, floors.py, locks.py and the coordinator's handlers for floors and wounds.
 *
 * Safety: every peer exposes commits in (timestamp, attempt) order, also across a restart from its mirror.
 * Progress: every attempt is applied or discarded everywhere, without any timeout.
 *
 * Each peer has one lock. A lower attempt index is older. With two peers, every attempt involves both.
 * With three, attempt n involves all but peer n, so that an inconsistent order is a cycle.
 */
#include "common.pml"

#define PARTICIPATES(attempt, peer) (PEER_COUNT == 2 || attempt != peer)

mtype = { COLLECTING, COMMITTED, ABORTED };

typedef Attempt {
    mtype outcome = COLLECTING;
    byte timestamp; /* The largest floor or final proposal so far. */
    byte missing_votes;
    byte blocked_peers;
    byte leading_peers;
    bool is_wounded
};
Attempt attempts[ATTEMPT_COUNT];

typedef Peer {
    byte clock; /* At least the last released timestamp. A decision alone does not advance it. */
    byte predecessors[ATTEMPT_COUNT];
    byte lower_bounds[ATTEMPT_COUNT]; /* 0 unless the attempt is prepared and undecided. */
    byte first_proposals[ATTEMPT_COUNT];
    byte decided, unresolved;
    byte lock_holders, lock_waiters;
    byte last_applied_key, last_exposed_key, exposed
};
Peer peers[PEER_COUNT];
hidden byte loop_index, proposal;

#define ATTEMPT attempts[attempt]
#define PEER peers[peer]
#define ORDER_KEY(attempt) (attempts[attempt].timestamp * ATTEMPT_COUNT + attempt)
#if ATTEMPT_COUNT == 2
#define ANY_ATTEMPT(predicate) (predicate(0) || predicate(1))
#else
#define ANY_ATTEMPT(predicate) (predicate(0) || predicate(1) || predicate(2))
#endif

#if defined(IGNORE_UNDECIDED)
#define MAY_PRECEDE(other) false
#elif defined(APPLY_AT_EQUAL_BOUND)
#define MAY_PRECEDE(other) (PEER.lower_bounds[other] != 0 && PEER.lower_bounds[other] < ATTEMPT.timestamp)
#else
#define MAY_PRECEDE(other) (PEER.lower_bounds[other] != 0 && PEER.lower_bounds[other] <= ATTEMPT.timestamp)
#endif
#define PRECEDES(other) (CONTAINS(PEER.decided, other) && ORDER_KEY(other) < ORDER_KEY(attempt))
#define IS_DELAYED(other) \
    (CONTAINS(PEER.decided, other) && attempts[other].timestamp >= PEER.lower_bounds[attempt])

#define IS_PREPARED (PEER.lower_bounds[attempt] != 0)
#define OWES_VOTE CONTAINS(ATTEMPT.missing_votes, peer)
#define BLOCKERS (PEER.lock_holders | PEER.lock_waiters & (BIT(attempt) - 1))
#ifdef REVISE_UNRESOLVED_ATTEMPT
#define MAY_VOTE OWES_VOTE
#else
#define MAY_VOTE (OWES_VOTE && !CONTAINS(PEER.unresolved, attempt))
#endif
#define IS_FIRST_TRIAL (MAY_VOTE && !IS_PREPARED && !CONTAINS(PEER.lock_waiters, attempt))

inline prepare_revision() {
    PEER.clock++;
    proposal = PEER.clock + (CONTAINS(ATTEMPT.leading_peers, peer) -> LEAD : 0);
#ifndef IGNORE_PREDECESSOR_TIMESTAMP
    for (loop_index : 0 .. ATTEMPT_COUNT - 1) {
        if
        :: CONTAINS(PEER.predecessors[attempt], loop_index) ->
            proposal = MAX(proposal, attempts[loop_index].timestamp + 1)
        :: else
        fi
    }
#endif
    if
    :: !IS_PREPARED ->
        PEER.lower_bounds[attempt] = proposal;
        PEER.first_proposals[attempt] = (RESTARTS_PEER && peer == 0 -> proposal : 0)
    :: else
    fi
}

inline stop_waiting() {
    PEER.lock_waiters = PEER.lock_waiters & ~BIT(attempt);
    ATTEMPT.blocked_peers = ATTEMPT.blocked_peers & ~BIT(peer);
    ATTEMPT.missing_votes = ATTEMPT.missing_votes & ~BIT(peer)
}

inline send_final_vote() {
    prepare_revision();
    stop_waiting();
    ATTEMPT.timestamp = MAX(ATTEMPT.timestamp, proposal)
}

inline remove_participation() {
    PEER.lock_holders = PEER.lock_holders & ~BIT(attempt);
    PEER.unresolved = PEER.unresolved & ~BIT(attempt)
}

inline apply_commit() {
    assert(ORDER_KEY(attempt) > PEER.last_applied_key);
    assert(ORDER_KEY(attempt) > PEER.last_exposed_key || CONTAINS(PEER.exposed, attempt));
    assert((PEER.predecessors[attempt] & PEER.lock_holders) == 0);
#ifndef SKIP_CLOCK_UPDATE
    PEER.clock = MAX(PEER.clock, ATTEMPT.timestamp);
#endif
    PEER.last_applied_key = ORDER_KEY(attempt);
    PEER.last_exposed_key = MAX(PEER.last_exposed_key, PEER.last_applied_key);
    PEER.exposed = PEER.exposed | BIT(attempt);
    PEER.decided = PEER.decided & ~BIT(attempt);
    remove_participation()
}

proctype Participation(byte attempt, peer) {
    byte requested_floor, granted_floor; /* Messages in flight, or 0. */
end:
    do
    /* The attempt needs no lock here, needs it at once, or needs it for a late input after a first vote. */
    :: d_step { IS_FIRST_TRIAL -> send_final_vote() }
#if HAS_LOCKS
    :: d_step { IS_FIRST_TRIAL -> prepare_revision() }
    :: d_step { MAY_VOTE && BLOCKERS == 0 -> PEER.lock_holders = BIT(attempt); send_final_vote() }
    /* A pipelined attempt votes once the holders of the lock have committed. Until then it counts as blocked. */
    :: d_step { PIPELINES && MAY_VOTE && BLOCKERS != 0 && (BLOCKERS & ~PEER.decided) == 0 ->
        PEER.predecessors[attempt] = PEER.lock_holders;
        PEER.lock_holders = PEER.lock_holders | BIT(attempt);
        send_final_vote()
    }
    :: d_step { MAY_VOTE && BLOCKERS != 0 && !CONTAINS(PEER.lock_waiters, attempt) ->
        PEER.lock_waiters = PEER.lock_waiters | BIT(attempt);
        ATTEMPT.blocked_peers = ATTEMPT.blocked_peers | BIT(peer)
    }
#endif
#ifndef SKIP_WOUNDS
    :: d_step { CONTAINS(PEER.lock_holders, attempt) && (PEER.lock_waiters & (BIT(attempt) - 1)) &&
                ATTEMPT.outcome == COLLECTING && !ATTEMPT.is_wounded ->
        ATTEMPT.is_wounded = true
    }
#endif

#ifndef SKIP_FLOORS
    :: d_step { IS_PREPARED && ATTEMPT.outcome == COLLECTING && requested_floor + granted_floor == 0 &&
                ANY_ATTEMPT(IS_DELAYED) ->
        for (loop_index : 0 .. ATTEMPT_COUNT - 1) {
            if
            :: CONTAINS(PEER.decided, loop_index) ->
                requested_floor = MAX(requested_floor, attempts[loop_index].timestamp + 1)
            :: else
            fi
        }
        skip
    }
#endif
    /* Coordinator.handle_floor_request. */
    :: d_step { requested_floor != 0 ->
        granted_floor = MAX(ATTEMPT.timestamp, requested_floor);
        if
#ifndef FORGET_FLOOR
        :: ATTEMPT.outcome == COLLECTING -> ATTEMPT.timestamp = granted_floor
#endif
#ifndef RAISE_FLOOR_AFTER_PROPOSAL
        :: ATTEMPT.outcome != COLLECTING -> granted_floor = ATTEMPT.timestamp
#endif
        :: else
        fi;
        requested_floor = 0
    }
#if FLOOR_STEP
    /* FloorPublisher. It also sends the timestamp of a commit record, once that has been proposed. */
    :: d_step { IS_PREPARED && requested_floor + granted_floor == 0 && ATTEMPT.outcome != ABORTED ->
        granted_floor = ATTEMPT.timestamp;
#ifdef PUSH_CLOCK_AFTER_PROPOSAL
        granted_floor = granted_floor + (ATTEMPT.outcome == COMMITTED -> FLOOR_STEP : 0)
#endif
    }
#endif
    :: d_step { granted_floor != 0 ->
        PEER.lower_bounds[attempt] = MAX(PEER.lower_bounds[attempt], granted_floor);
        granted_floor = 0
    }

    :: d_step { ATTEMPT.outcome != COLLECTING && (IS_PREPARED || OWES_VOTE) ->
        PEER.lower_bounds[attempt] = 0;
        requested_floor = 0;
        granted_floor = 0;
        if
        :: ATTEMPT.outcome == COMMITTED ->
            PEER.decided = PEER.decided | BIT(attempt)
        :: else -> stop_waiting(); remove_participation()
        fi
    }
    :: d_step { CONTAINS(PEER.decided, attempt) && !ANY_ATTEMPT(PRECEDES) && !ANY_ATTEMPT(MAY_PRECEDE) ->
        apply_commit()
    }

    /* A restarted peer seals its unresolved attempts. */
    :: d_step { ATTEMPT.outcome == COLLECTING && CONTAINS(PEER.unresolved, attempt) ->
        ATTEMPT.outcome = ABORTED
    }

    :: atomic { timeout -> assert(!OWES_VOTE && !IS_PREPARED && PEER.decided == 0) }
    od
}

proctype Coordinator(byte attempt) {
#if FLOOR_STEP
    bool has_raised_floor;
#endif
end:
    do
#if FLOOR_STEP
    /* The floor follows the coordinator's clock, which may be ahead of every proposal. */
    :: d_step { ATTEMPT.outcome == COLLECTING && !has_raised_floor ->
        ATTEMPT.timestamp = ATTEMPT.timestamp + FLOOR_STEP;
        has_raised_floor = true
    }
#endif
    :: d_step { ATTEMPT.outcome == COLLECTING && ATTEMPT.missing_votes == 0 ->
        ATTEMPT.outcome = COMMITTED;
        ATTEMPT.is_wounded = false
    }
    :: d_step { ATTEMPT.outcome == COLLECTING && ATTEMPT.is_wounded && ATTEMPT.blocked_peers != 0 ->
        ATTEMPT.outcome = ABORTED
    }
    od
}

/* Decisions and floors are volatile. `reverted` are the commits whose Applied records are lost. */
inline restart_peer(reverted) {
    for (loop_index : 0 .. ATTEMPT_COUNT - 1) {
        if
        :: PEER.lower_bounds[loop_index] != 0 || CONTAINS(PEER.decided | reverted, loop_index) ->
            PEER.lower_bounds[loop_index] = PEER.first_proposals[loop_index];
            PEER.unresolved = PEER.unresolved | BIT(loop_index)
        :: else
        fi
    }
    PEER.decided = 0;
#ifdef RESET_CLOCK_AT_RESTART
    PEER.clock = 0
#else
    PEER.clock = PEER.last_applied_key / ATTEMPT_COUNT
#endif
}

init {
    byte attempt, peer;
    atomic {
        if
        :: peers[1].clock = CLOCK_SKEW
        :: skip
        fi;
        for (attempt : 0 .. ATTEMPT_COUNT - 1) {
            for (peer : 0 .. PEER_COUNT - 1) {
                if
                :: PARTICIPATES(attempt, peer) ->
                    ATTEMPT.missing_votes = ATTEMPT.missing_votes | BIT(peer);
                    run Participation(attempt, peer)
                :: else
                fi
            }
            if
            :: LEAD > 0 -> ATTEMPT.leading_peers = BIT(attempt)
            :: skip
            fi;
            run Coordinator(attempt)
        }
        peer = 0
    }
#if RESTARTS_PEER
    if
    :: d_step { restart_peer(0) }
#ifdef EXPOSE_BEFORE_SYNC
    :: d_step { PEER.last_applied_key = 0; restart_peer(PEER.exposed) }
#endif
    :: skip
    fi
#endif
}
