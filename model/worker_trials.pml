/*
 * A worker's trials of one row, which the sequencer validates and locks through delayed channels.
 *
 * Safety: the result that the worker prepares read the current version of the row.
 *
 * Attempts of other workers lock, apply and release the row at any time. A trial reads the database, or a row
 * cache that follows the sequencer's announcements. A late delta can outdate a trial at any time.
 */
mtype = { LOCK, PREPARE, GRANTED, STALE, BLOCKED, APPLIED };

/* Kind, request number, and a position. */
chan requests = [MAX_TRIALS + 1] of { mtype, byte, byte };
chan replies = [MAX_TRIALS + MAX_COMMITS] of { mtype, byte, byte };

/* Every commit writes the row, so a position is also the row's version. */
byte database_position, history_position;
byte known_position; /* The last one that the worker has heard of. */
bool is_held_by_writer, is_held_by_trial;

active proctype Writer() {
end:
    do
    :: d_step { !is_held_by_trial && database_position < MAX_COMMITS -> is_held_by_writer = true }
       database_position++;
       atomic { history_position++; is_held_by_writer = false; replies!APPLIED, 0, history_position }
    od
}

active proctype Sequencer() {
    byte number, position;
end:
    do
    :: atomic { requests?LOCK, number, position ->
        if
        :: is_held_by_writer -> replies!BLOCKED, number, 0
        :: else ->
            if
#ifdef VALIDATE_IN_WORKER
            :: position < known_position && !is_held_by_trial -> replies!STALE, number, 0
#else
            /* A stale trial keeps its locks, and locks that are held already need no validation. */
            :: position < history_position && !is_held_by_trial -> replies!STALE, number, 0
#endif
            :: else -> replies!GRANTED, number, 0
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
    bool has_result, is_awaiting_reply, is_valid;
end:
    do
#ifdef RUN_BEFORE_REPLY
    :: atomic { !has_result && request_number < MAX_TRIALS ->
#else
    :: atomic { !has_result && request_number < MAX_TRIALS && !is_awaiting_reply ->
#endif
        if
        :: version = database_position; snapshot_position = database_position
#ifdef REPORT_POSITION_OF_DATABASE
        :: version = known_position; snapshot_position = database_position
#else
        :: version = known_position; snapshot_position = known_position
#endif
        fi;
        has_result = true;
        is_awaiting_reply = true;
        request_number++;
        requests!LOCK, request_number, snapshot_position
    }
    :: d_step { has_result -> has_result = false; is_valid = false }
    :: atomic { replies?kind, number, position ->
        if
        :: kind == APPLIED -> known_position = position
#ifdef SEND_GRANT_BEFORE_ROWS
        :: kind == APPLIED
#endif
        :: kind != APPLIED && number == request_number ->
            is_awaiting_reply = false;
            is_valid = has_result && kind == GRANTED;
            has_result = is_valid
        :: else
        fi
    }
    :: atomic { is_valid -> requests!PREPARE, 0, version; break }
    od
}
