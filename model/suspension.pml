/*
 * Members are suspended and resumed while writes continue. Follows protocol/membership/suspension/.
 *
 * A is the controller and the required member of a table with two rows, which F and G share as suspendable
 * members. The groups {A, D}, {F, G} and, after a join, {D, F} have no suspendable table.
 *
 * Safety: a member shows both rows as of one write, and no successor of a write that it lacks. A write starts
 * from the latest rows. Once nobody is suspended and all is applied, the copies are equal.
 *
 * The controller may start a switch at any moment, so the suspended member may be running and unaware of it.
 * That covers every partition, one-way or not. A write is decided when it starts, and applied by each
 * participant later. All state but the catch-up's buffer and changed keys is in a log, so a restart or a
 * failover loses only those.
 */
#include "common.pml"

#define A 0
#define D 1
#define F 2
#define G 3
#define MEMBER_COUNT 4
#define TABLE_MEMBERS (BIT(A) | BIT(F) | BIT(G))
#define BOTH_ROWS 3

typedef Rows { byte version[2] };

Rows rows[MEMBER_COUNT];            /* The number of the write that last changed each row. */
Rows history[MAX_WRITES + 1];       /* The rows after each write of the table. */
byte write_count;
byte dependency[MEMBER_COUNT];      /* The last write of the table that precedes the member's state. */
byte suspended[MEMBER_COUNT];       /* The set in effect at each member. */

byte prepared;                      /* The members that have yet to apply the last write. */
byte prepared_rows;
byte prepared_dependency;

bool has_joined;                    /* The group {D, F} exists. */
bool is_join_registered;

byte switched;                      /* The members whose state the open switch changes. */
bool is_resumption;
byte parties, voters;
bool is_committed;
byte switch_count;

byte missed_rows[MEMBER_COUNT];     /* In A's log. */
byte catching_up;                   /* The member with a catch-up session, or 0. */
byte queued_rows;                   /* At A. */
Rows buffer;

byte resynchronizing;               /* The member that has lost its log, or 0. */
bool has_epochs;
byte loss_count;

hidden byte member, row;

#define IS_SUSPENDED(viewer, other) CONTAINS(suspended[viewer], other)
#define NEIGHBORS_OF_F(has_d) (BIT(A) | BIT(G) | ((has_d) -> BIT(D) : 0))
#ifdef SUSPEND_PER_GROUP
#define REGISTERED(other) (TABLE_MEMBERS & ~BIT(other))
#else
#define REGISTERED(other) ((other) == F -> NEIGHBORS_OF_F(is_join_registered) : BIT(A) | BIT(F))
#endif
#define LAST_WRITE(holder) MAX(rows[holder].version[0], rows[holder].version[1])
#define IS_FREE(set) (prepared == 0 && (voters & (set)) == 0 && !(resynchronizing && CONTAINS(set, resynchronizing)))

#ifdef ACCEPT_OTHER_VIEW
#define AGREES(origin, other, set) true
#else
#define AGREES(origin, other, set) ((suspended[origin] & (set)) == (suspended[other] & (set)))
#endif
#define RECEIVERS(origin) (TABLE_MEMBERS & ~suspended[origin])
#define ACCEPTS(origin, other) (!CONTAINS(RECEIVERS(origin), other) || AGREES(origin, other, TABLE_MEMBERS))
#define CAN_WRITE_TABLE(origin) (write_count < MAX_WRITES && !IS_SUSPENDED(origin, origin) \
    && !IS_SUSPENDED(origin, A) && IS_FREE(RECEIVERS(origin)) \
    && ACCEPTS(origin, A) && ACCEPTS(origin, F) && ACCEPTS(origin, G))
#define PAIR(left, right) (BIT(left) | BIT(right))
#define CAN_WRITE_PAIR(left, right) (IS_FREE(PAIR(left, right)) && (suspended[left] & PAIR(left, right)) == 0 \
    && AGREES(left, right, PAIR(left, right)) && dependency[left] != dependency[right])

inline check_reader(reader) {
    if
    :: reader != D && reader != resynchronizing || reader == A ->
        assert(rows[reader].version[0] == history[LAST_WRITE(reader)].version[0]);
        assert(rows[reader].version[1] == history[LAST_WRITE(reader)].version[1]);
        assert(LAST_WRITE(reader) >= dependency[reader])
    :: else
    fi
}

inline write_table(origin, changed_rows) {
    assert(LAST_WRITE(origin) == write_count);
    write_count++;
    for (row : 0 .. 1) {
        history[write_count].version[row] = (CONTAINS(changed_rows, row) -> write_count : history[write_count - 1].version[row])
    }
    prepared = RECEIVERS(origin);
    prepared_rows = changed_rows;
    prepared_dependency = write_count;
    for (member : F .. G) {
        missed_rows[member] = missed_rows[member] | (IS_SUSPENDED(A, member) -> changed_rows : 0)
    }
}

inline write_pair(left, right) {
    prepared = PAIR(left, right);
    prepared_dependency = MAX(dependency[left], dependency[right])
}

inline end_write(participant) {
    prepared = prepared & ~BIT(participant);
    if :: prepared == 0 -> prepared_rows = 0; prepared_dependency = 0 :: else fi
}

inline end_catch_up() {
    catching_up = 0; queued_rows = 0; buffer.version[0] = 0; buffer.version[1] = 0
}

inline start_switch(members, resumes, includes_member) {
    switch_count++;
    switched = members;
    is_resumption = resumes;
    parties = BIT(A) | (CONTAINS(members, F) -> REGISTERED(F) : 0) | (CONTAINS(members, G) -> REGISTERED(G) : 0);
    parties = parties & ~suspended[A] & ~members | (includes_member -> members : 0)
}

inline end_switch() {
    switched = 0; is_resumption = false; parties = 0; voters = 0; is_committed = false
}

inline fetch_row(index) {
    queued_rows = queued_rows & ~BIT(index);
    buffer.version[index] = rows[A].version[index];
#ifdef COMMIT_EACH_ROW
    rows[catching_up].version[index] = buffer.version[index];
    check_reader(catching_up)
#endif
}

active [MEMBER_COUNT] proctype Member() {
end:
    do
    :: atomic { _pid != D && CAN_WRITE_TABLE(_pid) ->
        if :: write_table(_pid, 1) :: write_table(_pid, BOTH_ROWS) fi
    }
    :: atomic { _pid == A && CAN_WRITE_PAIR(A, D) -> write_pair(A, D) }
    :: atomic { _pid == F && CAN_WRITE_PAIR(F, G) -> write_pair(F, G) }
    :: atomic { _pid == D && has_joined && CAN_WRITE_PAIR(D, F) -> write_pair(D, F) }
    :: atomic { _pid == F && has_joined && CAN_WRITE_PAIR(F, D) -> write_pair(F, D) }
#ifdef DELIVER_REQUIRED_PART
    :: atomic { _pid == A && IS_SUSPENDED(A, F) && CAN_WRITE_TABLE(A) ->
        write_table(A, 1);
        dependency[F] = write_count;
        check_reader(F)
    }
#endif
#ifdef DECIDE_WITHOUT_CONTROLLER
    :: atomic { _pid == F && write_count < MAX_WRITES && prepared == 0 -> write_table(F, 1); prepared = BIT(F) }
#endif
    /* Apply a write. A suspended member does that too. */
    :: atomic { CONTAINS(prepared, _pid) ->
        for (row : 0 .. 1) {
            rows[_pid].version[row] = (CONTAINS(prepared_rows, row) -> prepared_dependency : rows[_pid].version[row])
        }
#ifndef SKIP_CHANGED_ROWS
        queued_rows = queued_rows | (_pid == A && catching_up -> prepared_rows : 0);
#endif
        dependency[_pid] = MAX(dependency[_pid], prepared_dependency);
        end_write(_pid);
        check_reader(_pid)
    }
#ifdef WAIVE_CONFIRMATION
    :: atomic { CONTAINS(prepared, _pid) && IS_SUSPENDED(A, _pid) -> end_write(_pid) }
#endif

    /* The controller accepts a registration only between switches, and its answer names a suspension. */
    :: atomic { _pid == F && !is_join_registered && switched == 0 && !IS_SUSPENDED(A, F) -> is_join_registered = true }
#ifdef JOIN_WITHOUT_REGISTRATION
    :: atomic { _pid == F && !has_joined && IS_FREE(PAIR(D, F)) &&
#else
    :: atomic { _pid == F && !has_joined && IS_FREE(PAIR(D, F)) && is_join_registered &&
#endif
        !IS_SUSPENDED(F, F) && !IS_SUSPENDED(D, F) -> has_joined = true
    }

    /* A member learns of its own suspension from the controller, at any time or never. */
    :: atomic { IS_SUSPENDED(A, _pid) && suspended[_pid] != suspended[A] && !CONTAINS(voters, _pid) && !is_committed ->
        suspended[_pid] = suspended[A]
    }

    /* Vote for a switch, which takes the locks of the member's groups. */
    :: atomic { CONTAINS(parties & ~voters, _pid) && !is_committed && (_pid == A || _pid != resynchronizing) &&
#ifndef SKIP_GROUP_LOCKS
        !CONTAINS(prepared, _pid) &&
#endif
#ifdef VOTE_BEFORE_SOURCE_LOCK
        (!CONTAINS(switched, _pid) || catching_up == _pid && queued_rows == 0) ->
#else
        (!CONTAINS(switched, _pid) || catching_up == _pid && queued_rows == 0 && CONTAINS(voters, A)) ->
#endif
        voters = voters | BIT(_pid)
    }
    /* Apply a switch. */
    :: atomic { is_committed && CONTAINS(voters, _pid) ->
        if
        :: CONTAINS(switched, _pid) ->
            for (row : 0 .. 1) { rows[_pid].version[row] = MAX(rows[_pid].version[row], buffer.version[row]) }
            suspended[_pid] = suspended[A] & ~switched;
            end_catch_up();
            check_reader(_pid)
        :: else ->
            suspended[_pid] = (is_resumption -> suspended[_pid] & ~switched : suspended[_pid] | switched)
        fi;
        for (member : F .. G) {
            missed_rows[member] = (_pid == A && CONTAINS(switched, member) -> 0 : missed_rows[member])
        }
        voters = voters & ~BIT(_pid);
        if :: voters == 0 -> end_switch() :: else fi
    }

    /* The catch-up. */
    :: atomic { _pid >= F && IS_SUSPENDED(_pid, _pid) && IS_SUSPENDED(A, _pid) && !catching_up && _pid != resynchronizing &&
        !CONTAINS(prepared, _pid) && !is_committed ->
        catching_up = _pid;
        queued_rows = missed_rows[_pid]
    }
    :: atomic { _pid >= F && catching_up == _pid && !CONTAINS(voters, _pid) ->
        if
        :: CONTAINS(queued_rows, 0) -> fetch_row(0)
        :: CONTAINS(queued_rows, 1) -> fetch_row(1)
        :: end_catch_up()  /* A rejection, or a restart of either side. */
        fi
    }
#ifdef KEEP_KEYS_IN_MEMORY
    :: atomic { _pid >= F && missed_rows[_pid] -> missed_rows[_pid] = 0 }
#endif

    /* The loss of a log with its mirror, and the resynchronization. */
    :: atomic { (_pid == D || _pid == F) && loss_count < MAX_LOSSES && !resynchronizing &&
        !CONTAINS(prepared | voters, _pid) && catching_up != _pid ->
        loss_count++;
        resynchronizing = _pid;
        suspended[_pid] = 0; dependency[_pid] = 0; rows[_pid].version[0] = 0; rows[_pid].version[1] = 0
    }
    :: atomic { _pid != A && resynchronizing == _pid && switched == 0 && !(has_epochs && suspended[_pid] == suspended[A]) ->
        has_epochs = true;
#ifndef RESYNCHRONIZE_WITHOUT_EPOCHS
        suspended[_pid] = suspended[A] & (_pid == F || is_join_registered -> 255 : 0) & (_pid == F -> 255 : BIT(F))
#endif
    }
    :: atomic { _pid != A && resynchronizing == _pid && has_epochs && prepared == 0 && !IS_SUSPENDED(_pid, _pid) &&
        !IS_SUSPENDED(A, _pid) ->
        for (row : 0 .. 1) { rows[_pid].version[row] = (_pid == F -> rows[A].version[row] : 0) }
        dependency[_pid] = dependency[A];
        resynchronizing = 0; has_epochs = false;
        check_reader(_pid)
    }
    od
}

active proctype Controller() {
end:
    do
    :: atomic { switched == 0 && switch_count < MAX_SWITCHES ->
        if
        :: !IS_SUSPENDED(A, F) -> start_switch(BIT(F), false, false)
        :: !IS_SUSPENDED(A, G) -> start_switch(BIT(G), false, false)
        :: suspended[A] == 0 -> start_switch(PAIR(F, G), false, false)
        :: IS_SUSPENDED(A, F) && catching_up == F -> start_switch(BIT(F), true, true)
        :: IS_SUSPENDED(A, G) && catching_up == G -> start_switch(BIT(G), true, true)
        /* A resynchronizing member cannot vote, and its copy replaces the catch-up. */
#ifdef RESUME_WITHOUT_VOTE
        :: IS_SUSPENDED(A, F) -> start_switch(BIT(F), true, false)
#else
        :: IS_SUSPENDED(A, F) && resynchronizing == F && IS_SUSPENDED(F, F) -> start_switch(BIT(F), true, false)
#endif
        fi
    }
    :: atomic { switched && !is_committed && voters == parties -> is_committed = true }
    /* Any party, a timeout or the seal after a failover aborts it. */
    :: atomic { switched && !is_committed -> end_switch() }
    :: atomic { switched == 0 && prepared == 0 && suspended[A] == 0 && !resynchronizing ->
        assert(LAST_WRITE(F) == write_count && LAST_WRITE(G) == write_count)
    }
    od
}
