/*
 * One attempt at a participant that has a sequencer and several workers.
 *
 * Safety: a vote names a durable revision, which keeps its locks until it is applied or cannot commit. A commit
 * is applied once, and is confirmed only after the database has synced it.
 * Progress: the sequencer ends with no lock, and has applied the attempt if it committed.
 *
 * Any message of another node can reach any worker, which covers every assignment of slots and every change
 * of it. The sequencer can evict a worker other than 0 at any time. That worker may continue until it stops.
 */
#include "common.pml"

#define NONE 255
#define ADOPTED_STATE 254
#define CHANNEL_LENGTH (MAX_MESSAGES + 3)

mtype = { OPEN, COMMITTED, ABORTED };
mtype = { DELTA, DECISION, FINISHED }; /* From other nodes, or forwarded. */
mtype = { LOCK, PREPARE, DECIDE, DISCARD, HAND_OVER };
mtype = { GRANTED, BLOCKED, REDIRECTED, DURABLE, SYNCED, ADOPT };
mtype = { UNKNOWN, EVALUATING, LOCKING, EXECUTED, PREPARING, VOTED, RECOVERED, DECIDED, APPLIED };

/* Kind, the number that the worker gave its state of the attempt, and a revision or a worker. */
chan requests[WORKER_COUNT] = [CHANNEL_LENGTH] of { mtype, byte, byte };
chan replies[WORKER_COUNT] = [CHANNEL_LENGTH] of { mtype, byte, byte };

/* The coordinator and the witnesses. */
mtype outcome = OPEN;
byte voted_revisions, committed_revision, message_count;
bool is_confirmed;

/* The sequencer. */
byte owner = NONE, owner_state, evicted_worker = NONE;
byte last_revision, durable_revision, revisions, unsynced_state, apply_count;
mtype apply_phase = UNKNOWN;
bool is_locked, is_synced, has_blocked;

#ifdef OWN_BY_WORKER
#define IS_OWNER(worker) (owner == worker)
#else
#define IS_OWNER(worker) (owner == worker && owner_state == number)
#endif

inline send(channel, message_kind, message_number, message_value) {
    assert(len(channel) < CHANNEL_LENGTH);
    channel!message_kind, message_number, message_value
}

inline reply(worker, reply_kind, reply_number, reply_value) {
    if
    :: worker != evicted_worker -> send(replies[worker], reply_kind, reply_number, reply_value)
    :: else
    fi
}

inline confirm_commit() {
    assert(is_synced);
    is_confirmed = true
}

inline release_attempt() {
    owner = NONE;
    owner_state = 0;
    revisions = 0;
    unsynced_state = 0;
    is_locked = false
}

inline handle_request(worker) {
    requests[worker]?kind, number, value;
    if
    :: kind == LOCK ->
        if
#ifdef GRANT_SECOND_OWNER
        :: apply_phase != UNKNOWN ->
#else
        :: apply_phase != UNKNOWN || owner != NONE && !IS_OWNER(worker) ->
#endif
            reply(worker, REDIRECTED, number, 0)
        :: else ->
            owner = worker;
            owner_state = number;
            if
            :: is_locked = true; reply(worker, GRANTED, number, 0)
            :: !has_blocked -> has_blocked = true; reply(worker, BLOCKED, number, 0)
            fi
        fi
    :: kind == PREPARE ->
        assert(is_locked);
        last_revision++;
        revisions = revisions | BIT(last_revision);
#ifdef VOTE_BEFORE_SYNC
        reply(worker, DURABLE, number, last_revision)
#else
        unsynced_state = number
#endif
    :: kind == DECIDE && CONTAINS(revisions, value) -> apply_phase = DECIDED; unsynced_state = 0
    :: kind == DECIDE && !CONTAINS(revisions, value) || kind == DISCARD || kind == HAND_OVER ->
        if
#ifndef DISCARD_FOR_ANY_WORKER
        :: !IS_OWNER(worker) || apply_phase != UNKNOWN
#else
        :: apply_phase != UNKNOWN
#endif
        :: else -> release_attempt()
        fi;
        if
        :: kind == HAND_OVER -> reply(value, DELTA, 0, 0)
        :: else
        fi
    :: kind == DELTA || kind == DECISION || kind == FINISHED ->
        if
#ifndef CONFIRM_BEFORE_SYNC
        :: apply_phase != UNKNOWN
#endif
        :: apply_phase == UNKNOWN && owner != NONE -> reply(owner, kind, 0, 0)
        :: else ->
            if
            :: kind == DECISION -> confirm_commit()
            :: else
            fi
        fi
    fi;
    kind = 0; number = 0; value = 0
}

inline evict_worker(worker) {
    evicted_worker = worker;
    if
#ifdef RESTORE_DECIDED
    :: owner == worker && revisions != 0 -> owner = 0; owner_state = ADOPTED_STATE; reply(0, ADOPT, 0, 0)
#elif defined(RELEASE_PREPARED)
    :: owner == worker && apply_phase == UNKNOWN -> release_attempt()
#else
    :: owner == worker && apply_phase == UNKNOWN && revisions != 0 ->
        owner = 0;
        owner_state = ADOPTED_STATE;
        unsynced_state = 0;
#ifndef SKIP_ADOPTION
        reply(0, ADOPT, 0, 0)
#endif
#endif
#ifndef KEEP_UNPREPARED
    :: owner == worker && revisions == 0 -> release_attempt()
#endif
    :: else
    fi
}

#ifdef READ_AFTER_EVICTION
#define HAS_REQUEST(worker) (len(requests[worker]) > 0)
#else
#define HAS_REQUEST(worker) (len(requests[worker]) > 0 && evicted_worker != worker)
#endif

active [WORKER_COUNT] proctype Worker() {
    mtype phase = UNKNOWN, kind;
    byte state_count, state_number, number, value;
    bool has_revision, has_late_delta;
end:
    do
    :: atomic {
        if
        :: replies[_pid]?kind, number, value
        :: message_count < MAX_MESSAGES ->
            message_count++;
            if
            :: kind = DELTA
            :: outcome == COMMITTED -> kind = DECISION
            :: outcome == ABORTED || is_confirmed -> kind = FINISHED
            fi
        :: phase == EVALUATING || phase == EXECUTED || phase == VOTED || phase == RECOVERED -> kind = OPEN
        fi;
#ifdef MATCH_REPLY_BY_ATTEMPT
        number = state_number;
#endif
        if
        /* The trial ends, the worker votes, or a timeout makes it seal. */
        :: kind == OPEN && phase == EVALUATING ->
            send(requests[_pid], LOCK, state_number, 0);
            phase = LOCKING
        :: kind == OPEN && phase == EXECUTED ->
            send(requests[_pid], PREPARE, state_number, 0);
            phase = PREPARING;
            has_revision = true
        :: kind == OPEN && has_revision ->
            outcome = (outcome == OPEN -> ABORTED : outcome);
            if
            :: outcome == COMMITTED -> goto decide
            :: else -> goto discard
            fi
        :: kind == OPEN && !has_revision -> goto discard

        :: kind == DELTA && phase == UNKNOWN -> state_count++; state_number = state_count; phase = EVALUATING
        :: kind == DELTA && (phase == EXECUTED || phase == VOTED) -> phase = EVALUATING
        :: kind == DELTA && (phase == LOCKING || phase == PREPARING) -> has_late_delta = true
#ifdef CONFIRM_IN_WORKER
        :: kind == DECISION && phase == UNKNOWN -> confirm_commit()
#else
        :: kind == DECISION && phase == UNKNOWN -> send(requests[_pid], DECISION, 0, 0)
#endif
        :: kind == FINISHED && phase == UNKNOWN -> send(requests[_pid], FINISHED, 0, 0)
        :: kind == DECISION && phase != UNKNOWN && phase != DECIDED ->
            if
            :: has_revision ->
decide:         send(requests[_pid], DECIDE, state_number, committed_revision);
                phase = DECIDED
            :: else -> goto discard
            fi
        :: kind == FINISHED && phase != UNKNOWN && phase != DECIDED && phase != RECOVERED ->
discard:    send(requests[_pid], DISCARD, state_number, 0);
            goto forget

        :: kind == GRANTED && phase == LOCKING && number == state_number ->
            phase = (has_late_delta -> EVALUATING : EXECUTED);
            has_late_delta = false
        :: kind == BLOCKED && phase == LOCKING && number == state_number ->
            if
            :: phase = EVALUATING; has_late_delta = false
#ifdef HAND_OVER_PREPARED
            :: true ->
#else
            :: !has_revision ->
#endif
                send(requests[_pid], HAND_OVER, state_number, (_pid + 1) % WORKER_COUNT);
                goto forget
            fi
        :: kind == REDIRECTED && phase == LOCKING && number == state_number ->
            send(requests[_pid], DELTA, 0, 0);
            goto forget
        :: kind == DURABLE && phase == PREPARING && number == state_number ->
            assert(value <= durable_revision);
            voted_revisions = voted_revisions | BIT(value);
            phase = (has_late_delta -> EVALUATING : VOTED);
            has_late_delta = false
        :: kind == ADOPT -> phase = RECOVERED; state_number = ADOPTED_STATE; has_revision = true
        :: kind == SYNCED ->
            confirm_commit();
forget:     phase = UNKNOWN; state_number = 0; has_revision = false; has_late_delta = false
        :: else
        fi;
        kind = 0; number = 0; value = 0
    }
    :: atomic { evicted_worker == _pid -> phase = UNKNOWN; state_count = 0; state_number = 0; break }
    od
}

active proctype Sequencer() {
    mtype kind;
    byte number, value;
end:
    do
    :: atomic { HAS_REQUEST(0) -> handle_request(0) }
    :: atomic { HAS_REQUEST(1) -> handle_request(1) }
#if WORKER_COUNT > 2
    :: atomic { HAS_REQUEST(2) -> handle_request(2) }
#endif
    :: atomic { unsynced_state != 0 ->
        durable_revision = last_revision;
        reply(owner, DURABLE, unsynced_state, last_revision);
        unsynced_state = 0
    }
    :: d_step { apply_phase == DECIDED ->
        apply_count++;
        assert(is_locked && apply_count == 1);
        apply_phase = APPLIED;
        is_locked = false
    }
    :: atomic { apply_phase == APPLIED ->
        is_synced = true;
        apply_phase = UNKNOWN;
        reply(owner, SYNCED, 0, 0);
        release_attempt()
    }
    :: atomic { evicted_worker == NONE -> evict_worker(1) }
    od
}

active proctype Coordinator() {
end:
    do
    :: d_step { outcome == OPEN && CONTAINS(voted_revisions, 1) -> outcome = COMMITTED; committed_revision = 1 }
    :: d_step { outcome == OPEN && CONTAINS(voted_revisions, 2) -> outcome = COMMITTED; committed_revision = 2 }
    :: d_step { outcome == OPEN -> outcome = ABORTED }
    :: d_step { outcome == COMMITTED && apply_count == 0 && !(is_locked && CONTAINS(revisions, committed_revision)) ->
        assert(false)
    }
    :: atomic { timeout -> assert(!is_locked && owner == NONE && is_synced == (outcome == COMMITTED)); break }
    od
}
