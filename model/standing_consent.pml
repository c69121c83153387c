/*
 * A member joins by standing consent, while others are suspended. Follows protocol/membership/admission.py.
 *
 * The group has the required members A and B, and the suspendable member S. J joins it, and may leave again.
 * B may leave and join again. The controller of suspensions is outside the group.
 *
 * Safety: all members that take part in writes agree on the members and on the suspension of S, and have the
 * latest row. No active member has withheld its consent from a joiner at the time of its vote.
 * Progress: while S is suspended, it knows a source of its catch-up, and the controller knows all parties.
 *
 * A switch is an attempt under its parties' locks, so two switches with a common party are ordered, and each
 * is one step here. suspension.pml checks their votes and their order with writes.
 */
#include "common.pml"

#define A 0
#define B 1
#define S 2
#define J 3
#define REQUIRED (BIT(A) | BIT(B) | BIT(J))
#define FOUNDERS (BIT(A) | BIT(B) | BIT(S))

byte members = FOUNDERS;            /* As of the last switch. */
byte recorded[4] = FOUNDERS;        /* The members in each peer's log. */
byte epoch;                         /* Of S, at the controller. It is odd while S is suspended. */
byte known_epoch[4];
byte confirmed_epoch[4];            /* For which the controller has stored this peer as a neighbor of S. */
byte registered = BIT(A) | BIT(B);  /* The neighbors of S at the controller. */
byte consenting;                    /* Their files have the policy and withdraw nothing, and list the joiner. */
byte version, row[4];
byte absence_holders;               /* They have a list of the keys that S has missed. */
byte key_holders;                   /* Their list has the key of the row. */
byte source = 255;                  /* Of the catch-up. */
byte switch_count;

hidden byte member;

#define IS_ODD(value) ((value) % 2 == 1)
#define OMITTED (IS_ODD(epoch) -> BIT(S) : 0)
#define ACTIVE (members & ~OMITTED)

inline check_invariants() {
    for (member : A .. J) {
        if
        :: CONTAINS(ACTIVE, member) ->
            assert(recorded[member] == members && row[member] == version);
            assert(IS_ODD(known_epoch[member]) == IS_ODD(epoch))
        :: else
        fi
    }
    assert(!IS_ODD(epoch) || (recorded[S] & members & REQUIRED) != 0 && (ACTIVE & ~registered) == 0)
}

inline commit_switch(new_members) {
    for (member : A .. J) {
        recorded[member] = (CONTAINS((members | new_members) & ~OMITTED, member) -> new_members : recorded[member])
    }
    members = new_members;
    switch_count++;
#ifndef KEEP_CATCH_UP_SESSION
    source = 255;
#endif
    check_invariants()
}

inline commit_epoch() {
    epoch++;
    for (member : A .. J) {
        known_epoch[member] = (CONTAINS(registered, member) || member == S && !IS_ODD(epoch) -> epoch : known_epoch[member])
    }
    source = 255
}

#if defined(JOIN_WITHOUT_REGISTRATION)
#define IS_CONFIRMED(joiner) true
#elif defined(CONFIRM_ANY_EPOCH)
#define IS_CONFIRMED(joiner) (confirmed_epoch[joiner] != 0)
#else
#define IS_CONFIRMED(joiner) (confirmed_epoch[joiner] == known_epoch[joiner])
#endif
#ifdef SKIP_PARTY_CHECK
#define AGREES_ON_PARTIES(joiner) true
#else
#define AGREES_ON_PARTIES(joiner) (IS_ODD(known_epoch[joiner]) == IS_ODD(epoch))
#endif
#ifdef ASK_ONLY_THE_SOURCE
#define HAS_CONSENT ((consenting & ACTIVE) != 0)
#else
#define HAS_CONSENT ((ACTIVE & ~consenting) == 0)
#endif

active [4] proctype Member() {
end:
    do
    /* An edit of the files, a publication, or a restart without the latest one. */
    :: atomic { consenting = consenting ^ BIT(_pid) }
    :: atomic { CONTAINS(ACTIVE, _pid) && version < MAX_WRITES ->
        version++;
        for (member : A .. J) { row[member] = (CONTAINS(ACTIVE, member) -> version : row[member]) }
        key_holders = key_holders | (ACTIVE & absence_holders)
    }
    /* A poll of the controller, which a peer outside the group takes on trust. */
    :: atomic { !CONTAINS(members, _pid) -> known_epoch[_pid] = epoch }
    /* The joiner's request, which the controller answers between its switches. */
    :: atomic { !CONTAINS(members, _pid) && IS_ODD(epoch) ->
        registered = registered | BIT(_pid);
        known_epoch[_pid] = epoch;
        confirmed_epoch[_pid] = epoch
    }
    /* S registers its neighbors. It does that before its vote for a join, and those of a suspension stay. */
    :: atomic { _pid == S -> registered = recorded[S] & ~BIT(S) | (IS_ODD(epoch) -> registered : 0) }
    :: atomic { !CONTAINS(members, _pid) && switch_count < MAX_SWITCHES && HAS_CONSENT && AGREES_ON_PARTIES(_pid) &&
        (!IS_ODD(known_epoch[_pid]) || IS_CONFIRMED(_pid)) ->
        assert((ACTIVE & ~consenting) == 0);
        registered = registered | (IS_ODD(epoch) -> 0 : BIT(_pid));
        row[_pid] = version;
#ifndef KEEP_MISSED_KEYS
        absence_holders = absence_holders & ~BIT(_pid);
#endif
        commit_switch((members | BIT(_pid)))
    }
    :: atomic { _pid != S && CONTAINS(members, _pid) && switch_count < MAX_SWITCHES &&
#ifndef REMOVE_LAST_KNOWN_SOURCE
        (!IS_ODD(epoch) || (members & absence_holders & ~BIT(_pid)) != 0) &&
#endif
        (members & REQUIRED & ~BIT(_pid)) != 0 ->
        commit_switch((members & ~BIT(_pid)))
    }
    /* S asks a required member for its catch-up, and first adopts that member's definition. */
    :: atomic { IS_ODD(epoch) && _pid != S && CONTAINS(recorded[S] & members, _pid) ->
#ifndef IGNORE_DEFINITION
        recorded[S] = recorded[_pid];
#endif
        source = _pid
    }
    od
}

active proctype Controller() {
end:
    do
    :: atomic { !IS_ODD(epoch) && epoch < MAX_EPOCH ->
        commit_epoch();
        absence_holders = members & REQUIRED;
        check_invariants()
    }
    :: atomic { IS_ODD(epoch) && source != 255 ->
        row[S] = (CONTAINS(absence_holders & ~key_holders, source) -> row[S] : row[source]);
        commit_epoch();
        absence_holders = 0; key_holders = 0;
        check_invariants()
    }
    od
}
