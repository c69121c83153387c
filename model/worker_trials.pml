/*
 * A worker's trials of one row, which the sequencer validates and locks through delayed channels. Follows
 * workers/requests.py and worker_attempts.py.
 *
 * Safety: the result that the worker prepares read the current version of the row. A trial that replays a
 * predecessor reads a database that lacks it.
 *
 * Attempts of other processes lock, apply and release the row at any time. A trial reads the database, or a row
 * cache that follows the sequencer's announcements. A late delta can outdate a trial at any time.
 */
mtype = { LOCK, PREPARE, PIN, UNPIN, VALID, STALE, BLOCKED, APPLIED, PINNED, CLOSED };

/* Kind, request number, and a position. */
chan requests = [MAX_TRIALS + 1] of { mtype, byte, byte };
chan notices = [MAX_TRIALS + MAX_COMMITS] of { mtype, byte, byte };

/* Every commit writes the row, so a position is also the row's version. */
byte database_position, history_position;
byte known_position; /* The last one that the worker has heard of. */
bool is_held_by_writer, is_held_by_trial;

active proctype Writer() {
end:
    do
    :: d_step { !is_held_by_trial && database_position < MAX_COMMITS -> is_held_by_writer = true }
       database_position++;
       atomic { history_position++; is_held_by_writer = false; notices!APPLIED, 0, history_position }
    od
}

active proctype Sequencer() {
    byte number, position;
end:
    do
    :: atomic { requests?LOCK, number, position ->
        if
        :: is_held_by_writer -> notices!BLOCKED, number, 0
        :: else ->
            if
#ifdef VALIDATE_IN_WORKER
            :: position < known_position && !is_held_by_trial -> notices!STALE, number, 0
#else
            /* A stale trial keeps its locks, and locks that are held already need no validation. */
            :: position < history_position && !is_held_by_trial -> notices!STALE, number, 0
#endif
            :: else -> notices!VALID, number, 0
            fi;
            is_held_by_trial = true
        fi
    }
    :: atomic { requests?PREPARE, _, position -> assert(position == database_position) }
    od
}

active proctype Worker() {
    mtype kind;
    byte snapshot_position, version, request_number, number, position;
    bool has_result, is_awaiting_verdict, is_valid;
end:
    do
#ifdef RUN_BEFORE_VERDICT
    :: atomic { !has_result && request_number < MAX_TRIALS ->
#else
    :: atomic { !has_result && request_number < MAX_TRIALS && !is_awaiting_verdict ->
#endif
        if
        :: version = database_position; snapshot_position = known_position
#ifdef REPORT_POSITION_OF_DATABASE
        :: version = known_position; snapshot_position = database_position
#else
        :: version = known_position; snapshot_position = known_position
#endif
        fi;
        has_result = true;
        is_awaiting_verdict = true;
        request_number++;
        requests!LOCK, request_number, snapshot_position
    }
    :: d_step { has_result -> has_result = false; is_valid = false }
    :: atomic { notices?kind, number, position ->
        if
        :: kind == APPLIED -> known_position = position
#ifdef SEND_VERDICT_BEFORE_ROWS
        :: kind == APPLIED
#endif
        :: kind != APPLIED && number == request_number ->
            is_awaiting_verdict = false;
            is_valid = has_result && kind == VALID;
            has_result = is_valid
        :: else
        fi
    }
    :: atomic { is_valid -> requests!PREPARE, 0, version; break }
    od
}

/* A decided predecessor, whose rows are apart from the one above. */
chan pin_requests = [2] of { mtype };
chan pin_notices = [1] of { mtype };
bool is_pinned, is_latch_closed, is_predecessor_applied;

active proctype Latch() {
end:
    do
    :: atomic { pin_requests?PIN ->
#ifdef PIN_CLOSED_LATCH
        is_pinned = true;
#else
        is_pinned = !is_latch_closed;
#endif
        pin_notices!(is_pinned -> PINNED : CLOSED)
    }
    :: atomic { pin_requests?UNPIN -> is_pinned = false }
    :: d_step { !is_latch_closed -> is_latch_closed = true }
    :: d_step { is_latch_closed && !is_pinned && !is_predecessor_applied -> is_predecessor_applied = true }
    od
}

active proctype Successor() {
    pin_requests!PIN;
    if
#ifdef RUN_BEFORE_PINNED
    :: assert(!is_predecessor_applied)
#endif
    :: pin_notices?PINNED -> assert(!is_predecessor_applied); pin_requests!UNPIN
    :: pin_notices?CLOSED
    fi
}
