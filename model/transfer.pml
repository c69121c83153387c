/*
 * One write whose attempts the owner of a contended range takes into its own batches. Either side can restart
 * or fail over at any time. Follows contention/tickets.py and Coordinator.abort_attempt.
 *
 * A ticket is the number of the origin's attempt, which stays open and holds the write's locks. A batch
 * replays that attempt's operations, as for an interactive transaction, whose SQL cannot run again.
 *
 * Safety: the write commits at most once, never if its client got a refusal, and never on rows that another
 * write has changed since its trial.
 * Progress: the write gets an outcome without the owner.
 *
 * The owner has no state here. It may put any ticket in any batch, refuse any attempt, and vote yes on any, as
 * a new primary does that receives a delta again. That covers its failovers and all duplicated messages.
 */
#define NONE 255
#define BATCH(index) (ATTEMPT_COUNT + (index))

mtype = { UNUSED, COLLECTING, TRANSFERRED, RECOVERED, PROPOSED, COMMITTED, ABORTED, EXECUTED, PREPARED };

/* The origin's own attempts. */
mtype attempts[ATTEMPT_COUNT] = UNUSED;
bool is_logged[ATTEMPT_COUNT];
bool is_record_sent[ATTEMPT_COUNT];
bool is_stale[ATTEMPT_COUNT];
byte attempt_count;

/* The owner's batches, and the origin's part in each. */
mtype outcomes[BATCH_COUNT] = UNUSED;
mtype participations[BATCH_COUNT] = UNUSED;
byte tickets[BATCH_COUNT];
bool is_probe[BATCH_COUNT];
bool is_vote_sent[BATCH_COUNT];

/* Transaction.attempt_id: an index of `attempts`, a BATCH or NONE. */
byte bound = NONE;
bool holds_locks;
bool is_refused, is_committed;
byte commit_count, restart_count;
bool is_owner_down;
hidden byte batch_index;

#define LAST (attempt_count - 1)
#define IS_OPEN (!is_refused && !is_committed)
#define IS_UNPROPOSED(attempt) (attempts[attempt] == COLLECTING || attempts[attempt] == TRANSFERRED)

inline count_commit(attempt) {
    commit_count++;
    assert(commit_count + is_refused <= 1 && !is_stale[attempt])
}

inline end_attempt(attempt) {
    attempts[attempt] = ABORTED;
    is_logged[attempt] = false;
    holds_locks = false;
    bound = (bound == attempt -> NONE : bound)
}

active [BATCH_COUNT] proctype Batch() {
end:
    do
    :: atomic { !is_owner_down && outcomes[_pid] == UNUSED && attempt_count > 0 ->
        outcomes[_pid] = COLLECTING;
        if :: tickets[_pid] = 0 :: tickets[_pid] = LAST fi;
        if :: is_probe[_pid] = true :: skip fi
    }
    :: d_step { !is_owner_down && outcomes[_pid] == COLLECTING && is_vote_sent[_pid] ->
        outcomes[_pid] = PROPOSED
    }
    :: d_step { !is_owner_down && outcomes[_pid] == COLLECTING -> outcomes[_pid] = ABORTED }
    :: d_step { outcomes[_pid] == PROPOSED ->
        outcomes[_pid] = COMMITTED;
        if :: !is_probe[_pid] -> count_commit(tickets[_pid]) :: else fi
    }

    /* The origin receives the step, possibly after the decision. Otherwise it votes to abort. */
    :: d_step { outcomes[_pid] != UNUSED && participations[_pid] == UNUSED && IS_OPEN &&
#if defined(BIND_TWICE)
                IS_UNPROPOSED(tickets[_pid])
#elif defined(BIND_AFTER_PROPOSAL)
                bound == tickets[_pid] && attempts[bound] != RECOVERED
#elif defined(BIND_LATER_ATTEMPT)
                bound == LAST && IS_UNPROPOSED(LAST)
#else
                bound == tickets[_pid] && IS_UNPROPOSED(bound)
#endif
                ->
        attempts[LAST] = TRANSFERRED;
#ifndef KEEP_OWN_REVISION
        is_logged[LAST] = false;
#endif
        bound = BATCH(_pid);
        participations[_pid] = EXECUTED
    }
    :: d_step { participations[_pid] == EXECUTED ->
        participations[_pid] = PREPARED;
        is_vote_sent[_pid] = true
    }
#ifndef SKIP_BATCH_SEAL
    :: d_step { participations[_pid] == PREPARED && (outcomes[_pid] == COLLECTING || outcomes[_pid] == PROPOSED) ->
        outcomes[_pid] = ABORTED
    }
#endif
    /* The batch ends without the write. Its attempt keeps the ticket, unless the origin has restarted. */
    :: d_step { participations[_pid] == EXECUTED || participations[_pid] == PREPARED &&
                (outcomes[_pid] == ABORTED || outcomes[_pid] == COMMITTED && is_probe[_pid]) ->
        participations[_pid] = ABORTED;
        if
        :: bound == BATCH(_pid) -> bound = (attempts[LAST] == TRANSFERRED -> LAST : NONE)
        :: else
        fi;
#ifdef RELEASE_BETWEEN_BATCHES
        holds_locks = false
#endif
    }
    :: d_step { participations[_pid] == PREPARED && outcomes[_pid] == COMMITTED && !is_probe[_pid] ->
        participations[_pid] = COMMITTED;
        is_committed = true;
        end_attempt(LAST)
    }
    od
}

active [ATTEMPT_COUNT] proctype Attempt() {
#define OWN (_pid - BATCH_COUNT)
end:
    do
    /* A retry, or a client that repeats its key after a restart. */
    :: d_step { IS_OPEN && bound == NONE && attempt_count == OWN ->
        attempts[OWN] = COLLECTING;
        is_logged[OWN] = true;
        holds_locks = true;
        bound = OWN;
        attempt_count++
    }
#ifdef PROPOSE_AFTER_TRANSFER
    :: d_step { !is_owner_down && IS_UNPROPOSED(OWN) ->
#else
    :: d_step { !is_owner_down && attempts[OWN] == COLLECTING ->
#endif
        attempts[OWN] = PROPOSED;
        is_record_sent[OWN] = true
    }
    :: d_step { is_record_sent[OWN] ->
        is_record_sent[OWN] = false;
        count_commit(OWN);
        attempts[OWN] = COMMITTED;
        is_committed = true
    }
    /* A seal. */
    :: d_step { attempts[OWN] == PROPOSED || attempts[OWN] == RECOVERED ->
        is_record_sent[OWN] = false;
        end_attempt(OWN)
    }
    /* A wound, a vote timeout, the client's timeout or the owner's refusal. */
#ifdef ABORT_WHILE_BOUND
    :: atomic { IS_UNPROPOSED(OWN) ->
#else
    :: atomic { IS_UNPROPOSED(OWN) && bound == OWN ->
#endif
        end_attempt(OWN);
        if :: is_refused = true; assert(commit_count == 0) :: skip fi
    }
    od
}

active proctype Origin() {
end:
    do
    /* Another write of the same rows. A prepared batch holds a copy of the locks. */
    :: d_step { attempt_count > 0 && !holds_locks && bound <= LAST && !is_stale[LAST] -> is_stale[LAST] = true }
    :: d_step { attempt_count > 0 && bound == NONE && !is_stale[LAST] -> is_stale[LAST] = true }
    :: d_step { IS_OPEN && bound == NONE -> is_refused = true; assert(commit_count == 0) }

    /* The log keeps its order, and the key belongs to the first prepare record that has it. */
    :: d_step { IS_OPEN && attempt_count > 0 && restart_count < MAX_RESTARTS ->
        restart_count++;
        bound = NONE;
        for (batch_index : 0 .. BATCH_COUNT - 1) {
            if
            :: participations[batch_index] == EXECUTED -> participations[batch_index] = ABORTED
            :: participations[batch_index] == PREPARED && !is_probe[batch_index] -> bound = BATCH(batch_index)
            :: else
            fi
        }
        if
        :: is_logged[LAST] -> attempts[LAST] = RECOVERED; bound = LAST
        :: else -> attempts[LAST] = ABORTED
        fi
    }
    :: d_step { !is_owner_down -> is_owner_down = true }
    :: atomic { timeout -> assert(!IS_OPEN) }
    od
}
