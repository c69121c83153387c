/*
 * One attempt of another coordinator at a peer with several workers. Follows workers/requests.py, routing.py
 * and worker_host.py.
 *
 * Safety: a vote names a durable revision, which keeps its locks until it is applied or cannot commit. A commit
 * is confirmed only after the database has synced it.
 * Progress: the sequencer ends with no lock and no proposal, and has applied the attempt if it committed.
 *
 * Any message of another node can reach any worker, which covers every assignment of slots and every change
 * of it. The sequencer can detach worker 1 at any time. That worker continues to run and to vote.
 */
#include "common.pml"

#define NONE 255
#define CHANNEL_LENGTH (2 * MAX_MESSAGES + 3)

mtype = { UNDECIDED, COMMITTED, ABORTED };
mtype = { DELTA, DECISION, FINISHED }; /* From other nodes, or forwarded. */
mtype = { OPEN, LOCK, PREPARE, DISCARD };
mtype = { VALID, DURABLE, REDIRECT, ENDED };
mtype = { UNKNOWN, EVALUATING, LOCKING, PREPARING, VOTED, DECIDED, APPLIED };

/* Kind and handle. A notice also has a revision. */
chan requests[WORKER_COUNT] = [CHANNEL_LENGTH] of { mtype, byte };
chan notices[WORKER_COUNT] = [CHANNEL_LENGTH] of { mtype, byte, byte };

/* The coordinator and the witnesses. */
mtype outcome = UNDECIDED;
byte voted_revisions, committed_revision, message_count;
bool is_confirmed;

/* The sequencer's `RemoteAttempt`. */
mtype remote_phase = UNKNOWN;
byte owner = NONE, owner_handle, revisions, unsynced_revision;
bool is_locked, has_proposal;

byte detached_worker = NONE, last_revision, durable_revision;
bool is_synced, has_moved, has_discarded;

#define IS_OWNER(worker) (owner == worker && owner_handle == handle)
#define IS_CURRENT (handle == own_handle)

inline send_request(request_kind) {
    assert(len(requests[_pid]) < CHANNEL_LENGTH);
    requests[_pid]!request_kind, own_handle
}

inline send_notice(receiver, notice_kind, notice_handle, notice_revision) {
    if
    :: receiver != NONE && receiver != detached_worker ->
        assert(len(notices[receiver]) < CHANNEL_LENGTH);
        notices[receiver]!notice_kind, notice_handle, notice_revision
    :: else
    fi
}

inline confirm_commit() {
    assert(is_synced);
    is_confirmed = true
}

inline detach_attempt(last_kind) {
    send_notice(owner, last_kind, owner_handle, 0);
    owner = NONE;
    owner_handle = 0
}

inline discard_attempt(last_kind) {
    detach_attempt(last_kind);
    remote_phase = UNKNOWN;
    revisions = 0;
    unsynced_revision = 0;
    is_locked = false;
    has_proposal = false
}

inline commit_attempt() {
    if
    :: CONTAINS(revisions, committed_revision) -> remote_phase = DECIDED; has_proposal = false
    :: else -> discard_attempt(ENDED)
    fi
}

#ifdef SERVE_DECIDED
#define IS_SERVED(worker) (IS_OWNER(worker))
#else
#define IS_SERVED(worker) (IS_OWNER(worker) && remote_phase == EVALUATING)
#endif

inline handle_request(worker) {
    requests[worker]?kind, handle;
    if
    :: kind == OPEN && remote_phase != UNKNOWN ->
#ifdef REPLACE_OWNER
        discard_attempt(ENDED);
#endif
        send_notice(worker, REDIRECT, handle, 0)
    :: kind == OPEN && remote_phase == UNKNOWN -> remote_phase = EVALUATING; owner = worker; owner_handle = handle
    :: kind == LOCK && IS_SERVED(worker) ->
        if
        :: is_locked = true; send_notice(worker, VALID, handle, 0)
#ifdef MOVE_WITH_LOCKS
        :: !has_moved ->
#else
        :: !has_moved && !is_locked ->
#endif
            has_moved = true;
            discard_attempt(REDIRECT)
        fi
    :: kind == PREPARE && IS_SERVED(worker) ->
        assert(is_locked);
        last_revision++;
        revisions = revisions | BIT(last_revision);
        has_proposal = true;
#ifdef VOTE_BEFORE_LOG_SYNC
        send_notice(worker, DURABLE, handle, last_revision)
#else
        unsynced_revision = last_revision
#endif
    :: kind == DISCARD && IS_SERVED(worker) -> owner = NONE; discard_attempt(ENDED)
    :: kind == DELTA && remote_phase == EVALUATING -> send_notice(owner, DELTA, 0, 0)
    :: kind == DELTA && remote_phase == UNKNOWN -> send_notice((has_moved -> 0 : 1), DELTA, 0, 0)
    :: kind == DECISION && remote_phase == EVALUATING -> commit_attempt()
#ifdef CONFIRM_BEFORE_SYNC
    :: kind == DECISION && remote_phase != EVALUATING -> confirm_commit()
#else
    :: kind == DECISION && remote_phase == UNKNOWN -> confirm_commit()
#endif
    :: kind == FINISHED && remote_phase == EVALUATING -> discard_attempt(ENDED)
    :: else
    fi;
    kind = 0; handle = 0
}

active [WORKER_COUNT] proctype Worker() {
    mtype phase = UNKNOWN, kind;
    byte handle_count, own_handle, handle, revision;
    bool has_late_delta, has_voted;
end:
    do
    :: atomic { phase == EVALUATING -> send_request(LOCK); phase = LOCKING }
    /* A batch of a range has taken the attempt's place. */
#ifdef DISCARD_AFTER_VOTE
    :: atomic { (phase == LOCKING || phase == PREPARING) && !has_discarded ->
#else
    :: atomic { (phase == LOCKING || phase == PREPARING) && !has_discarded && !has_voted ->
#endif
        send_request(DISCARD);
        has_discarded = true;
        phase = UNKNOWN; own_handle = 0; has_late_delta = false; has_voted = false
    }
    :: atomic {
        if
        :: notices[_pid]?kind, handle, revision
        :: message_count < MAX_MESSAGES ->
            message_count++;
            if
            :: kind = DELTA
            :: outcome == COMMITTED -> kind = DECISION
            :: outcome == ABORTED || is_confirmed -> kind = FINISHED
            fi
        fi;
        if
        :: kind == DELTA && phase == UNKNOWN && handle_count < MAX_MESSAGES ->
            handle_count++;
            own_handle = handle_count;
            send_request(OPEN);
            phase = EVALUATING
        :: kind == DELTA && phase == VOTED -> phase = EVALUATING
        :: kind == DELTA && (phase == LOCKING || phase == PREPARING) -> has_late_delta = true
#ifdef CONFIRM_IN_WORKER
        :: kind == DECISION && phase == UNKNOWN -> confirm_commit()
#endif
        :: kind == DECISION || kind == FINISHED -> send_request(kind)
        :: kind == VALID && phase == LOCKING && IS_CURRENT && has_late_delta ->
            phase = EVALUATING;
            has_late_delta = false
        :: kind == VALID && phase == LOCKING && IS_CURRENT && !has_late_delta ->
            send_request(PREPARE);
            phase = PREPARING
        :: kind == DURABLE && phase == PREPARING && IS_CURRENT ->
            assert(revision <= durable_revision);
            voted_revisions = voted_revisions | BIT(revision);
            has_voted = true;
            phase = (has_late_delta -> EVALUATING : VOTED);
            has_late_delta = false
        :: (kind == REDIRECT || kind == ENDED) && phase != UNKNOWN && IS_CURRENT ->
            if
            :: kind == REDIRECT -> send_request(DELTA)
            :: else
            fi;
            phase = UNKNOWN; own_handle = 0; has_late_delta = false; has_voted = false
        :: else
        fi;
        kind = 0; handle = 0; revision = 0
    }
    od
}

active proctype Sequencer() {
    mtype kind;
    byte handle;
end:
    do
    :: atomic { len(requests[0]) > 0 -> handle_request(0) }
    :: atomic { len(requests[1]) > 0 && detached_worker != 1 -> handle_request(1) }
    :: atomic { unsynced_revision != 0 ->
        durable_revision = unsynced_revision;
        send_notice(owner, DURABLE, owner_handle, unsynced_revision);
        unsynced_revision = 0
    }
    /* The resolver. It needs the witnesses only for an attempt with a revision. */
#ifdef SKIP_SEAL_AFTER_DETACH
    :: atomic { remote_phase == EVALUATING && owner != NONE ->
#else
    :: atomic { remote_phase == EVALUATING ->
#endif
        outcome = (outcome == UNDECIDED && revisions != 0 -> ABORTED : outcome);
        if
        :: outcome == COMMITTED -> commit_attempt()
        :: else -> discard_attempt(ENDED)
        fi
    }
    :: atomic { remote_phase == DECIDED ->
        assert(is_locked && !is_synced);
        remote_phase = APPLIED;
        is_locked = false;
        detach_attempt(ENDED)
    }
    :: d_step { remote_phase == APPLIED ->
        is_synced = true;
        is_confirmed = true;
        remote_phase = UNKNOWN;
        revisions = 0
    }
    :: atomic { detached_worker == NONE ->
        detached_worker = 1;
        if
#ifdef DISCARD_AT_DETACH
        :: owner == 1 && remote_phase == EVALUATING -> discard_attempt(ENDED)
#endif
        :: owner == 1 -> detach_attempt(ENDED)
        :: else
        fi
    }
    od
}

active proctype Coordinator() {
end:
    do
    :: d_step { outcome == UNDECIDED && CONTAINS(voted_revisions, 1) -> outcome = COMMITTED; committed_revision = 1 }
    :: d_step { outcome == UNDECIDED && CONTAINS(voted_revisions, 2) -> outcome = COMMITTED; committed_revision = 2 }
    :: d_step { outcome == UNDECIDED -> outcome = ABORTED }
    :: d_step { outcome == COMMITTED && !is_synced && remote_phase != APPLIED &&
                !(is_locked && CONTAINS(revisions, committed_revision)) ->
        assert(false)
    }
    :: atomic { timeout ->
        assert(remote_phase == UNKNOWN && !is_locked && !has_proposal && is_synced == (outcome == COMMITTED));
        break
    }
    od
}
