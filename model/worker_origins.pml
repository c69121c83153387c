/*
 * One idempotency key that clients send to two workers of a peer. Each worker coordinates its own attempt, which
 * has one other participant.
 *
 * Safety: the key commits at most once. The other participant never discards a commit, and has applied it before
 * a client hears of it.
 * Progress: both participants learn each outcome, and the key is released.
 *
 * The sequencer can evict one worker at any time, once its process has exited.
 */
#define NONE 255
#define WORKER_COUNT 2

mtype = { OPEN, COMMITTED, ABORTED };
mtype = { CLAIM, LOCK, PREPARE, DECIDE, RELEASE };
mtype = { CLAIMED, GRANTED, DURABLE };
mtype = { UNKNOWN, WAITING, NUMBERED, PREPARED, PROPOSED, DECIDED, APPLIED, DISCARDED };

chan requests[WORKER_COUNT] = [2] of { mtype };
chan replies[WORKER_COUNT] = [1] of { mtype };

/* By attempt, which has the index of its worker. */
mtype outcome[WORKER_COUNT] = OPEN;
bool is_proposed[WORKER_COUNT], is_trimmed[WORKER_COUNT];
mtype remote_phase[WORKER_COUNT] = UNKNOWN;
mtype sequencer_phase[WORKER_COUNT] = UNKNOWN;

byte key_owner = NONE, evicted_worker = NONE, commit_count;
byte stored_attempt = NONE; /* The result of the key in the database. */

inline report_commit(attempt) {
    assert(remote_phase[attempt] == APPLIED && stored_attempt == attempt)
}

inline release_attempt(attempt) {
    sequencer_phase[attempt] = UNKNOWN;
    key_owner = (key_owner == attempt -> NONE : key_owner)
}

#ifdef EVICT_BEFORE_EXIT
active [WORKER_COUNT] proctype Worker() {
#else
active [WORKER_COUNT] proctype Worker() provided (evicted_worker != _pid) {
#endif
    mtype phase = UNKNOWN;
    byte found_attempt = NONE;
end:
    do
    :: atomic { phase == UNKNOWN ->
        found_attempt = stored_attempt;
#ifdef REPORT_WITHOUT_CLAIM
        if
        :: found_attempt != NONE -> report_commit(found_attempt); break
        :: else
        fi;
#endif
        requests[_pid]!CLAIM;
        phase = WAITING
    }
    :: atomic { replies[_pid]?CLAIMED ->
#ifndef LOOK_UP_BEFORE_CLAIM
        found_attempt = stored_attempt;
#endif
        if
        :: found_attempt != NONE -> report_commit(found_attempt); requests[_pid]!RELEASE; break
        :: else -> requests[_pid]!LOCK
        fi
    }
    :: atomic { replies[_pid]?GRANTED -> remote_phase[_pid] = PREPARED; requests[_pid]!PREPARE; phase = NUMBERED }
    :: atomic { replies[_pid]?DURABLE -> phase = PREPARED }
#ifdef PROPOSE_BEFORE_OWN_VOTE
    :: d_step { phase == PREPARED || phase == NUMBERED -> phase = PROPOSED; is_proposed[_pid] = true }
#else
    :: d_step { phase == PREPARED -> phase = PROPOSED; is_proposed[_pid] = true }
#endif
    :: atomic { phase == PROPOSED && outcome[_pid] == COMMITTED -> requests[_pid]!DECIDE; phase = DECIDED }
    :: atomic { phase == NUMBERED || phase == PREPARED ||
                phase == PROPOSED && (outcome[_pid] == ABORTED || is_trimmed[_pid]) ->
        requests[_pid]!RELEASE;
        break
    }
#ifdef RELEASE_AT_APPLY
    :: atomic { phase == DECIDED && stored_attempt == _pid -> requests[_pid]!RELEASE; break }
#else
    :: atomic { phase == DECIDED && stored_attempt == _pid && remote_phase[_pid] == APPLIED ->
        requests[_pid]!RELEASE;
        break
    }
#endif
    od
}

#define ATTEMPT (_pid - WORKER_COUNT)
#define IS_EVICTED (evicted_worker == ATTEMPT)

/* What the sequencer, the witnesses and the other participant do for one attempt. */
active [WORKER_COUNT] proctype Attempt() {
    bool is_adopted;
end:
    do
#ifdef SKIP_KEY_CLAIM
    :: atomic { !IS_EVICTED && requests[ATTEMPT]?[CLAIM] ->
#else
    :: atomic { !IS_EVICTED && requests[ATTEMPT]?[CLAIM] && key_owner == NONE ->
#endif
        requests[ATTEMPT]?_;
        key_owner = ATTEMPT;
        replies[ATTEMPT]!CLAIMED
    }
    :: atomic { !IS_EVICTED && requests[ATTEMPT]?[LOCK] ->
        requests[ATTEMPT]?_;
#ifndef RETAIN_FROM_PREPARE
        sequencer_phase[ATTEMPT] = NUMBERED;
#endif
        replies[ATTEMPT]!GRANTED
    }
    :: atomic { !IS_EVICTED && requests[ATTEMPT]?[PREPARE] ->
        requests[ATTEMPT]?_;
        sequencer_phase[ATTEMPT] = PREPARED;
        replies[ATTEMPT]!DURABLE
    }
    :: atomic { !IS_EVICTED && requests[ATTEMPT]?[DECIDE] -> requests[ATTEMPT]?_; sequencer_phase[ATTEMPT] = DECIDED }
    :: atomic { !IS_EVICTED && requests[ATTEMPT]?[RELEASE] -> requests[ATTEMPT]?_; release_attempt(ATTEMPT) }
    :: d_step { sequencer_phase[ATTEMPT] == DECIDED -> sequencer_phase[ATTEMPT] = APPLIED; stored_attempt = ATTEMPT }

    :: atomic { evicted_worker == NONE ->
        evicted_worker = ATTEMPT;
        if
        :: sequencer_phase[ATTEMPT] == UNKNOWN || sequencer_phase[ATTEMPT] == NUMBERED -> release_attempt(ATTEMPT)
#ifdef FORGET_DELIVERY
        :: sequencer_phase[ATTEMPT] == APPLIED -> sequencer_phase[ATTEMPT] = UNKNOWN
#endif
#ifdef ABORT_WITHOUT_SEAL
        :: sequencer_phase[ATTEMPT] == PREPARED -> release_attempt(ATTEMPT)
#endif
        :: else ->
#ifdef RELEASE_KEY_AT_EVICTION
            key_owner = NONE;
#endif
            is_adopted = true
        fi
    }
    :: atomic { is_adopted && sequencer_phase[ATTEMPT] == PREPARED ->
        if
        :: outcome[ATTEMPT] == COMMITTED -> sequencer_phase[ATTEMPT] = DECIDED
        :: else -> outcome[ATTEMPT] = ABORTED; release_attempt(ATTEMPT)
        fi
    }
    :: atomic { is_adopted && sequencer_phase[ATTEMPT] == APPLIED && remote_phase[ATTEMPT] == APPLIED ->
        release_attempt(ATTEMPT)
    }

    :: d_step { is_proposed[ATTEMPT] && outcome[ATTEMPT] == OPEN && !is_trimmed[ATTEMPT] ->
        outcome[ATTEMPT] = COMMITTED;
        commit_count++;
        assert(commit_count == 1 && remote_phase[ATTEMPT] == PREPARED)
    }

    /* A trim, and the answer to a query, each come from a process that has no state of the attempt. */
#ifdef TRIM_IN_WORKER
    :: d_step { !is_trimmed[ATTEMPT] && remote_phase[ATTEMPT] != UNKNOWN ->
#else
    :: d_step { !is_trimmed[ATTEMPT] && remote_phase[ATTEMPT] != UNKNOWN && sequencer_phase[ATTEMPT] == UNKNOWN ->
#endif
        is_trimmed[ATTEMPT] = true
    }
#ifdef ANSWER_QUERY_IN_WORKER
    :: d_step { remote_phase[ATTEMPT] == PREPARED ->
#else
    :: d_step { remote_phase[ATTEMPT] == PREPARED && (sequencer_phase[ATTEMPT] == UNKNOWN || is_trimmed[ATTEMPT]) ->
#endif
        assert(outcome[ATTEMPT] != COMMITTED);
        remote_phase[ATTEMPT] = DISCARDED
    }
    :: d_step { remote_phase[ATTEMPT] == PREPARED && !is_trimmed[ATTEMPT] ->
        outcome[ATTEMPT] = (outcome[ATTEMPT] == OPEN -> ABORTED : outcome[ATTEMPT]);
        remote_phase[ATTEMPT] = (outcome[ATTEMPT] == COMMITTED -> APPLIED : DISCARDED)
    }
    :: atomic { timeout ->
        assert(key_owner == NONE && remote_phase[ATTEMPT] != PREPARED);
        assert((stored_attempt == ATTEMPT) == (outcome[ATTEMPT] == COMMITTED))
    }
    od
}
