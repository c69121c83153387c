/*
 * Writes of two peers to two rows that both hold. Sessions wait for reservations, locks and turns, and
 * autocommit writes for turns and locks. A third node hosts the reservations of both rows.
 * Follows Sessions, Reservations, ReservationHost and TurnQueue._remove_blocking_sessions.
 *
 * Safety: the host passes on no grant that a session holds. Unless it has failed, a row has at most one holder.
 * Progress: every write commits or aborts, without the limits on holding a reservation or waiting for a lock.
 *
 * A write's index is its rank, and the lower one is older. Any lock may lack a queue, and the host grants in any
 * order. A fault is a lost or duplicated message, a restart of a peer or of the host, a permanent host failure,
 * or a session that stops waiting for its grant, as after `lock_timeout` or the suspension of its queue.
 */
#include "common.pml"

#define NONE 255

mtype = { UNUSED, EXECUTING, LOCKING, AWAITING_GRANT, AWAITING_TURN, COLLECTING, PROPOSED, ENDED };

typedef Write {
    mtype phase = UNUSED;
    bit origin;
    bit row; /* Of the session's current or last statement. */
    byte rows; /* The set of rows that the attempt locks. */
    byte held_locks; /* A set of SLOT values. */
    byte grants; /* The set of the request ids whose grants the session holds. */
    bool has_requested;
    bool has_turn
}
Write writes[WRITE_COUNT];

#define SLOT(peer, row) (2 * (peer) + (row))
#define LOCKS_AT(peer, rows) ((rows) << 2 * (peer))

/* A request id is 2 * SLOT + the number of earlier requests in that slot. Messages are sets of such ids. */
#define SLOT_OF(id) ((id) / 2)
#define ROW_OF(id) ((id) / 2 % 2)
#define IDS_OF_ROW(row) (51 << 2 * (row))
byte request_messages, grant_messages, end_messages;

/* At the peers, by slot. */
byte request_counts[4];
byte open_requests[4] = NONE;

/* At the host. */
byte holders[2] = NONE;
byte waiting_requests[4] = NONE;
bool is_host_down, has_host_failed;

byte fault_count;
hidden byte loop_index;

#define MAY_FAIL (fault_count < MAX_FAULTS)

#define ANY_WRITE(condition, argument) \
    (condition(0, argument) || condition(1, argument) || condition(WRITE_COUNT - 1, argument))

/* An attempt locks all its rows at its origin, and then at the other peer. */
#define MISSING_AT(write, peer) (LOCKS_AT(peer, writes[write].rows) & ~writes[write].held_locks)
#define NEXT_LOCKS(write) \
    (writes[write].phase == LOCKING -> BIT(SLOT(writes[write].origin, writes[write].row)) : \
    (writes[write].phase != COLLECTING -> 0 : \
    (MISSING_AT(write, writes[write].origin) -> MISSING_AT(write, writes[write].origin) : \
    MISSING_AT(write, 1 - writes[write].origin))))

#define BLOCKS(holder, waiter) ((writes[holder].held_locks & NEXT_LOCKS(waiter)) != 0)
#define WAITS_FOR(waiter, holder) BLOCKS(holder, waiter)
#define WOUNDS(waiter, holder) (waiter < holder && BLOCKS(holder, waiter))
#define HAS_TURN(write, unused) writes[write].has_turn
#define HOLDS_GRANT(write, id) CONTAINS(writes[write].grants, id)
#define HOLDS_ROW(write, row) ((writes[write].grants & IDS_OF_ROW(row)) != 0)
#define AWAITS_GRANT(write, slot) \
    (writes[write].phase == AWAITING_GRANT && SLOT(writes[write].origin, writes[write].row) == (slot))
#define IS_OPEN(write, unused) (writes[write].phase != ENDED)

inline send_request(slot) {
    assert(request_counts[slot] < 2);
    open_requests[slot] = 2 * (slot) + request_counts[slot];
    request_counts[slot]++;
    request_messages = request_messages | BIT(open_requests[slot])
}

inline end_reservation(write) {
    end_messages = end_messages | writes[write].grants;
    writes[write].grants = 0
}

inline end_write(write) {
    writes[write].phase = ENDED;
    writes[write].origin = 0;
    writes[write].row = 0;
    writes[write].rows = 0;
    writes[write].held_locks = 0;
    writes[write].has_requested = false;
    writes[write].has_turn = false
}

inline abort_write(write) {
#ifndef KEEP_GRANT_AFTER_ABORT
    end_reservation(write);
#endif
    end_write(write)
}

/* With two peers, either the other one is first in the rotation, or the holder's own next request is. */
inline grant_next(row, preferred_peer) {
    assert(!ANY_WRITE(HOLDS_GRANT, holders[row]));
    loop_index = SLOT((waiting_requests[SLOT(preferred_peer, row)] != NONE -> preferred_peer : 1 - preferred_peer), row);
    holders[row] = waiting_requests[loop_index];
    waiting_requests[loop_index] = NONE;
    grant_messages = grant_messages | (holders[row] == NONE -> 0 : BIT(holders[row]))
}

inline clear_host() {
    fault_count++;
    has_host_failed = true;
    for (loop_index : 0 .. 3) {
        waiting_requests[loop_index] = NONE;
        holders[loop_index % 2] = NONE
    }
}

inline restart_peer(peer) {
    fault_count++;
    open_requests[SLOT(peer, 0)] = NONE;
    open_requests[SLOT(peer, 1)] = NONE;
    for (loop_index : 0 .. WRITE_COUNT - 1) {
        if
        :: writes[loop_index].phase != UNUSED && writes[loop_index].origin == peer -> writes[loop_index].grants = 0; end_write(loop_index)
        :: else
        fi
    }
    skip
}

#define self writes[_pid]
#define OWN_SLOT SLOT(self.origin, self.row)

/* By symmetry, write 0 begins at peer 0 with row 0. The request ids suffice for two sessions at each peer. */
#define MAY_BEGIN(peer, first_row) \
    (self.phase == UNUSED && (_pid > 0 || peer + first_row == 0) && (_pid < 2 || peer == 1 || writes[1].origin == 1))

active [WRITE_COUNT] proctype Writer() {
end:
    do
    :: d_step { MAY_BEGIN(0, 0) -> self.phase = EXECUTING }
    :: d_step { MAY_BEGIN(0, 1) -> self.phase = EXECUTING; self.row = 1 }
    :: d_step { MAY_BEGIN(1, 0) -> self.phase = EXECUTING; self.origin = 1 }
    :: d_step { MAY_BEGIN(1, 1) -> self.phase = EXECUTING; self.origin = 1; self.row = 1 }

    /* An autocommit write takes no lock before its turn. */
    :: d_step { self.phase == EXECUTING && !self.rows -> self.rows = BIT(self.row); self.phase = AWAITING_TURN }

    /* A statement of a session. */
#define HAS_STATEMENT (self.phase == EXECUTING && !CONTAINS(self.rows, self.row))
    :: d_step { HAS_STATEMENT -> self.phase = LOCKING }
    :: d_step { HAS_STATEMENT &&
#ifndef TAKE_SECOND_RESERVATION
                !self.has_requested &&
#endif
                !ANY_WRITE(WAITS_FOR, _pid) ->
        self.has_requested = true;
        self.phase = AWAITING_GRANT;
        if
        :: open_requests[OWN_SLOT] == NONE -> send_request(OWN_SLOT)
        :: else
        fi
    }
#ifndef AWAIT_GRANT_WHILE_BLOCKING
    :: d_step { self.phase == AWAITING_GRANT && ANY_WRITE(WAITS_FOR, _pid) -> self.phase = LOCKING }
#endif
    :: d_step { self.phase == AWAITING_GRANT && MAY_FAIL -> fault_count++; self.phase = LOCKING }
#ifndef AWAIT_FAILED_HOST
    :: d_step { self.phase == AWAITING_GRANT && is_host_down -> self.phase = LOCKING }
#endif
    :: d_step { self.phase == AWAITING_GRANT && open_requests[OWN_SLOT] != NONE &&
                CONTAINS(grant_messages, open_requests[OWN_SLOT]) ->
        assert(has_host_failed || !ANY_WRITE(HOLDS_ROW, self.row));
        self.grants = self.grants | BIT(open_requests[OWN_SLOT]);
        grant_messages = grant_messages & ~BIT(open_requests[OWN_SLOT]);
        open_requests[OWN_SLOT] = NONE;
        self.phase = LOCKING;
#ifndef SKIP_NEXT_REQUEST
        if
        :: ANY_WRITE(AWAITS_GRANT, OWN_SLOT) -> send_request(OWN_SLOT)
        :: else
        fi
#endif
    }
    :: d_step { self.phase == LOCKING && !ANY_WRITE(BLOCKS, _pid) ->
        self.held_locks = self.held_locks | BIT(OWN_SLOT);
        self.rows = self.rows | BIT(self.row);
        self.row = 1 - self.row;
        self.phase = EXECUTING
    }

    /* COMMIT. */
    :: d_step { self.phase == EXECUTING && self.rows -> self.phase = COLLECTING; self.row = 0 }
    :: d_step { self.phase == EXECUTING && self.rows && !self.has_requested -> self.phase = AWAITING_TURN }
    :: d_step { self.phase == AWAITING_TURN && !ANY_WRITE(HAS_TURN, 0) ->
        self.has_turn = true;
        self.phase = COLLECTING;
        self.row = 0
    }
#ifndef AWAIT_TURN_WHILE_BLOCKING
    :: d_step { self.phase == AWAITING_TURN && ANY_WRITE(WAITS_FOR, _pid) -> self.phase = COLLECTING; self.row = 0 }
#endif
    :: d_step { self.phase == COLLECTING && NEXT_LOCKS(_pid) && !ANY_WRITE(BLOCKS, _pid) ->
        self.held_locks = self.held_locks | NEXT_LOCKS(_pid)
    }
    :: d_step { self.phase == COLLECTING && !NEXT_LOCKS(_pid) ->
        end_reservation(_pid);
        self.has_turn = false;
        self.phase = PROPOSED
    }
    :: d_step { self.phase == PROPOSED -> end_write(_pid) }

    :: d_step { ANY_WRITE(BLOCKS, _pid) && ANY_WRITE(WOUNDS, _pid) -> abort_write(_pid) }
    od
}

#define ID (_pid - WRITE_COUNT)
#define IS_IN_FLIGHT CONTAINS(request_messages | grant_messages | end_messages, ID)
#define IS_AWAITED (open_requests[SLOT_OF(ID)] == ID && ANY_WRITE(AWAITS_GRANT, SLOT_OF(ID)))
#ifdef END_ANY_GRANT_OF_SENDER
#define ENDS_GRANT (holders[ROW_OF(ID)] != NONE && SLOT_OF(holders[ROW_OF(ID)]) == SLOT_OF(ID))
#else
#define ENDS_GRANT (holders[ROW_OF(ID)] == ID)
#endif

/* The messages of one request id. A timer repeats a message only if it is missing, and otherwise a fault does. */
active [8] proctype Request() {
end:
    do
    :: d_step { !is_host_down && CONTAINS(request_messages, ID) ->
        request_messages = request_messages & ~BIT(ID);
        if
        :: holders[ROW_OF(ID)] == NONE || holders[ROW_OF(ID)] == ID ->
            holders[ROW_OF(ID)] = ID;
            grant_messages = grant_messages | BIT(ID)
        :: else -> waiting_requests[SLOT_OF(ID)] = ID
        fi
    }
    :: d_step { !is_host_down && CONTAINS(end_messages, ID) && ENDS_GRANT ->
        end_messages = end_messages & ~BIT(ID);
        grant_next(ROW_OF(ID), 0)
    }
    :: d_step { !is_host_down && CONTAINS(end_messages, ID) && ENDS_GRANT ->
        end_messages = end_messages & ~BIT(ID);
        grant_next(ROW_OF(ID), 1)
    }
    :: d_step { CONTAINS(end_messages, ID) && !ENDS_GRANT -> end_messages = end_messages & ~BIT(ID) }

    :: d_step { CONTAINS(grant_messages, ID) && ANY_WRITE(HOLDS_GRANT, ID) ->
        grant_messages = grant_messages & ~BIT(ID)
    }
#ifndef IGNORE_UNEXPECTED_GRANT
    :: d_step { CONTAINS(grant_messages, ID) && !ANY_WRITE(HOLDS_GRANT, ID) && !IS_AWAITED ->
        grant_messages = grant_messages & ~BIT(ID);
        end_messages = end_messages | BIT(ID);
        open_requests[SLOT_OF(ID)] = (open_requests[SLOT_OF(ID)] == ID -> NONE : open_requests[SLOT_OF(ID)])
    }
#endif

#ifndef SKIP_REQUEST_RESEND
    :: d_step { IS_AWAITED && !IS_IN_FLIGHT && holders[ROW_OF(ID)] != ID && waiting_requests[SLOT_OF(ID)] != ID ->
        request_messages = request_messages | BIT(ID)
    }
#endif
#ifndef SKIP_GRANT_RESEND
    :: d_step { holders[ROW_OF(ID)] == ID && !IS_IN_FLIGHT && !ANY_WRITE(HOLDS_GRANT, ID) ->
        grant_messages = grant_messages | BIT(ID)
    }
#endif

    :: d_step { MAY_FAIL && IS_IN_FLIGHT ->
        fault_count++;
        request_messages = request_messages & ~BIT(ID);
        grant_messages = grant_messages & ~BIT(ID);
        end_messages = end_messages & ~BIT(ID)
    }
    :: d_step { MAY_FAIL && ID % 2 < request_counts[SLOT_OF(ID)] && !CONTAINS(request_messages, ID) ->
        fault_count++;
        request_messages = request_messages | BIT(ID)
    }
    :: d_step { MAY_FAIL && holders[ROW_OF(ID)] == ID && !CONTAINS(grant_messages, ID) ->
        fault_count++;
        grant_messages = grant_messages | BIT(ID)
    }
    od
}

active proctype Faults() {
end:
    do
    :: d_step { MAY_FAIL -> restart_peer(0) }
    :: d_step { MAY_FAIL -> restart_peer(1) }
    :: d_step { MAY_FAIL -> clear_host(); skip }
    :: d_step { MAY_FAIL -> clear_host(); is_host_down = true }
    :: atomic { timeout -> assert(!ANY_WRITE(IS_OPEN, 0)) }
    od
}
