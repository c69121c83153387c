/*
 * One attempt that a worker coordinates, with one other participant. Follows workers/requests.py, proxies.py
 * and worker_host.py.
 *
 * Safety: both participants apply the attempt exactly if the witnesses commit it, and at the timestamp of
 * their record. That is not below a floor that the sequencer has granted to its own order.
 * Progress: both learn the outcome, and the sequencer releases the attempt, also without the worker.
 *
 * The sequencer can detach the worker, or recall the attempt, at any time. A detached worker continues to run
 * and to send. Its messages to the other participant can arrive at any later time.
 */
mtype = { UNDECIDED, COMMITTED, ABORTED };
mtype = { LOCK, PREPARE, PROPOSE, DISCARD, VALID, DURABLE, ENDED };
mtype = { UNKNOWN, PRIVATE, NUMBERED, PREPARED, PROPOSED, APPLIED, DISCARDED };

chan requests = [3] of { mtype };
chan notices = [2] of { mtype };

mtype outcome = UNDECIDED;
bool is_accept_sent, is_finished_sent, is_trimmed;
mtype participant_phase = UNKNOWN, sequencer_phase = PRIVATE;
bool is_linked = true, is_applied;
bit own_floor, record_timestamp; /* The worker proposes 0. */

inline propose_commit() {
    requests?_;
#ifndef FORGET_OWN_FLOOR
    record_timestamp = own_floor;
#endif
    is_accept_sent = true;
    sequencer_phase = PROPOSED
}

inline end_attempt() {
    if
    :: is_linked -> notices!ENDED
    :: else
    fi;
    is_linked = false
}

active proctype Worker() {
    mtype phase = PRIVATE;
    bit decided_timestamp;
    requests!LOCK;
end:
    do
    :: atomic { notices?VALID -> participant_phase = PREPARED; requests!PREPARE; phase = NUMBERED }
    :: atomic { notices?DURABLE -> phase = PREPARED }
    :: atomic { phase == PREPARED ->
#ifdef PROPOSE_IN_WORKER
        is_accept_sent = true;
#endif
        requests!PROPOSE;
        phase = PROPOSED
    }
#ifdef ABORT_AFTER_PROPOSAL
    :: atomic { phase != PRIVATE -> is_finished_sent = true; requests!DISCARD; break }
#else
    :: atomic { phase == NUMBERED || phase == PREPARED -> is_finished_sent = true; requests!DISCARD; break }
#endif
    :: atomic { notices?COMMITTED ->
#ifdef SEND_PROPOSED_TIMESTAMP
        decided_timestamp = 0;
#else
        decided_timestamp = record_timestamp;
#endif
        assert(decided_timestamp == record_timestamp);
        participant_phase = (participant_phase == PREPARED -> APPLIED : participant_phase);
        break
    }
    :: atomic { notices?ENDED -> is_finished_sent = true; break }
    od
}

active proctype Sequencer() {
end:
    do
    :: atomic { is_linked && requests?[LOCK] -> requests?_; sequencer_phase = NUMBERED; notices!VALID }
    :: atomic { is_linked && requests?[PREPARE] -> requests?_; sequencer_phase = PREPARED; notices!DURABLE }
#ifdef PROPOSE_AFTER_DETACH
    :: atomic { requests?[PROPOSE] -> propose_commit() }
#else
    :: atomic { is_linked && requests?[PROPOSE] -> propose_commit() }
#endif
    :: atomic { is_linked && requests?[DISCARD] -> requests?_; is_linked = false; sequencer_phase = UNKNOWN }

#ifdef RAISE_FLOOR_AFTER_PROPOSAL
    :: d_step { !own_floor && (sequencer_phase == PREPARED || sequencer_phase == PROPOSED) -> own_floor = 1 }
#else
    :: d_step { !own_floor && sequencer_phase == PREPARED -> own_floor = 1 }
#endif

    /* A recall, and the loss of the worker. */
#ifdef RECALL_PROPOSED
    :: atomic { is_linked && sequencer_phase == PROPOSED -> end_attempt() }
#endif
    :: atomic { is_linked && sequencer_phase != PROPOSED && sequencer_phase != APPLIED ->
        if
        :: end_attempt()
        :: is_linked = false
        fi;
        sequencer_phase = UNKNOWN
    }
    :: d_step { is_linked && (sequencer_phase == PROPOSED || sequencer_phase == APPLIED) ->
#ifdef DISCARD_PROPOSED
        sequencer_phase = UNKNOWN;
#endif
        is_linked = false
    }

    :: atomic { sequencer_phase == PROPOSED && outcome == COMMITTED ->
        assert(record_timestamp >= own_floor);
        sequencer_phase = APPLIED;
        is_applied = true;
        if
        :: is_linked -> notices!COMMITTED
        :: else
        fi
    }
    :: atomic { sequencer_phase == PROPOSED && (outcome == ABORTED || is_trimmed) ->
        end_attempt();
        sequencer_phase = UNKNOWN
    }
#ifdef RELEASE_BEFORE_CONFIRMATION
    :: d_step { sequencer_phase == APPLIED -> is_linked = false; sequencer_phase = UNKNOWN }
#else
    :: d_step { sequencer_phase == APPLIED && participant_phase == APPLIED ->
        is_linked = false;
        sequencer_phase = UNKNOWN
    }
#endif

    /* A trim, and the answer to a query. Neither needs the worker. */
#ifdef RETAIN_ONLY_PREPARED
    :: d_step { !is_trimmed && (sequencer_phase == UNKNOWN || sequencer_phase == NUMBERED) ->
#else
    :: d_step { !is_trimmed && sequencer_phase == UNKNOWN ->
#endif
        is_trimmed = true;
        is_finished_sent = true
    }
#ifdef ANSWER_QUERY_IN_WORKER
    :: d_step { !is_finished_sent -> is_finished_sent = true }
#endif
    od
}

active proctype Others() {
end:
    do
    /* A trim may reach the witnesses after an older `Accept`. */
    :: d_step { is_accept_sent && outcome == UNDECIDED -> outcome = COMMITTED }
    :: d_step { participant_phase == PREPARED && is_finished_sent -> participant_phase = DISCARDED }
    :: d_step { participant_phase == PREPARED ->
        outcome = (outcome == UNDECIDED -> ABORTED : outcome);
        participant_phase = (outcome == COMMITTED -> APPLIED : DISCARDED)
    }
    :: atomic { timeout ->
        assert(sequencer_phase == UNKNOWN && participant_phase != PREPARED);
        assert(is_applied == (outcome == COMMITTED) && is_applied == (participant_phase == APPLIED));
        break
    }
    od
}
