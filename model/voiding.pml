/*
 * One attempt with a vote that its peer has lost, while witnesses lose their disks.
 * Follows Consensus.handle_voided, Witness._handle_register and Witness._update_recovery.
 *
 * Safety: all proposers reach the same outcome.
 *
 * A quorum and a recovery read the witnesses in one step. witness_recovery.pml checks their messages.
 */
#include "common.pml"

#define MAJORITY (WITNESS_COUNT / 2 + 1)
#define NONE (-1)

typedef Witness {
    byte promised;
    short accepted = NONE;
    bool is_copied;
    bool has_interval /* It has promised not to accept the lost revision. */
};
Witness witnesses[WITNESS_COUNT];

byte accept_requests = BIT(0); /* A set of ballots. */
byte lost_disk_count;
bool is_committed, is_aborted;
hidden byte loop_index, match_count;

#define SELF witnesses[_pid]
#define MEMBER witnesses[loop_index]
#define HAS_RECORD(witness) (witness.accepted != NONE && witness.accepted % 2 == 0)
#define IS_VOIDED(witness) (witness.has_interval && !HAS_RECORD(witness))

inline count_members(condition) {
    match_count = 0;
    for (loop_index : 0 .. WITNESS_COUNT - 1) { match_count = match_count + condition }
}

inline finish_attempt(has_quorum, is_commit) {
    is_committed = is_committed || has_quorum && is_commit;
    is_aborted = is_aborted || has_quorum && !is_commit;
    assert(!is_committed || !is_aborted)
}

inline recover_empty_disk() {
    SELF.promised = 0;
    SELF.accepted = NONE;
    SELF.has_interval = false;
    for (loop_index : 0 .. WITNESS_COUNT - 1) {
        if
        :: loop_index != _pid && loop_index != omitted_member ->
            SELF.promised = MAX(SELF.promised, MEMBER.promised);
            SELF.accepted = MAX(SELF.accepted, MEMBER.accepted);
            SELF.has_interval = SELF.has_interval || MEMBER.has_interval
        :: else
        fi
    }
#ifdef PREFER_COPIED_INTERVAL
    SELF.accepted = (SELF.has_interval && HAS_RECORD(SELF) -> NONE : SELF.accepted);
#endif
    SELF.has_interval = SELF.has_interval && !HAS_RECORD(SELF);
    SELF.is_copied = SELF.accepted != NONE;
    omitted_member = 0;
    lost_disk_count++
}

active [WITNESS_COUNT] proctype Acceptor() {
    byte omitted_member;
end:
    do
    :: d_step { !SELF.has_interval -> SELF.has_interval = true }
    :: d_step { SELF.promised < MAX_BALLOT -> SELF.promised++ }
    /* Phase 1 ends with any majority. This witness has the highest accepted ballot in it. */
    :: d_step { !CONTAINS(accept_requests, SELF.promised) &&
                (SELF.accepted == NONE || SELF.accepted % 2 == SELF.promised % 2) ->
        count_members((MEMBER.promised == SELF.promised && MEMBER.accepted <= SELF.accepted));
        accept_requests = accept_requests | (match_count >= MAJORITY) << SELF.promised
    }
    :: d_step { CONTAINS(accept_requests, SELF.promised) && (SELF.promised % 2 == 1 || !IS_VOIDED(SELF)) ->
        SELF.accepted = SELF.promised;
        SELF.is_copied = false;
        count_members((MEMBER.accepted == SELF.accepted && !MEMBER.is_copied));
        finish_attempt((match_count >= MAJORITY), HAS_RECORD(SELF))
    }
#ifdef ABORT_WITHOUT_BALLOT
    :: d_step { count_members(IS_VOIDED(MEMBER)); finish_attempt((match_count >= MAJORITY), false) }
#endif
    /* One of three recovers from both others. One of five can omit a member. */
    :: atomic { lost_disk_count < MAX_LOST_DISKS ->
#if WITNESS_COUNT > 3
        select (omitted_member : 0 .. 4);
#else
        omitted_member = _pid;
#endif
        d_step { recover_empty_disk() }
    }
    od
}
