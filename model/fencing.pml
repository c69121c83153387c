/*
 * One peer that restarts with its current disk, or with an old copy of its database, log and mirror.
 * Follows fencing.py, Witness._handle_register and the ledger's handlers for unresolved attempts.
 *
 * Safety: a peer that may vote holds every commit that names it, no two registered boots share a number,
 * and a peer is fenced only after it has lost state.
 *
 * Consensus is reduced to its result: an attempt commits when a majority accepts its record before a seal.
 */
#include "common.pml"

#define NONE 255
#define FIRST_IDENTIFIER(boot) ((boot) * (ATTEMPT_COUNT + 1))

mtype = { ABSENT, PREPARED, APPLIED, UNDECIDED, COMMITTED, ABORTED };

typedef Disk {
    byte boot = 1;
    byte last_revision;
    byte position;
    byte unverified_position = NONE;
    mtype records[ATTEMPT_COUNT] = ABSENT
};
Disk disk, backup, initial_disk;
bool has_backup, has_lost_state;

/* The peer's volatile state. Its first boot is registered. */
bool is_registered = true, is_fenced;
byte unresolved;
byte claimed_revision, claimed_position; /* The fields of Register. */
byte asked_witnesses, approvals;

typedef Witness {
    byte boot = 1;
    byte last_revision;
    byte position;
    int lost_revisions;
    byte forgotten_attempts
};
Witness witnesses[3];

typedef Attempt {
    byte revision; /* The peer's vote, or 0. */
    byte acceptors;
    mtype outcome = UNDECIDED;
    bool is_confirmed
};
Attempt attempts[ATTEMPT_COUNT];
byte confirmed_position; /* Delivery._positions at the coordinator. */
byte registered_boots = BIT(1);
hidden byte loop_index;

#define IS_CURRENT (is_registered && unresolved == 0)

inline log_identity() {
    disk.unverified_position = (IS_CURRENT -> NONE : disk.unverified_position)
}

/* Registration. A repeated request has the same nonce, so one delivery to each witness covers it. */

#define WITNESS witnesses[witness]

inline handle_register() {
    asked_witnesses = asked_witnesses | BIT(witness);
    if
#ifndef SKIP_BOOT_CHECK
    :: WITNESS.boot >= disk.boot -> assert(has_lost_state)
#endif
#ifndef SKIP_REVISION_CHECK
    :: WITNESS.last_revision > claimed_revision -> assert(has_lost_state || is_registered)
#endif
    :: WITNESS.position > claimed_position -> assert(has_lost_state || is_registered)
    /* A reply that reports a stale log only stops the peer, so the worst case is that it is lost. */
    :: else ->
        WITNESS.boot = disk.boot;
#ifndef SKIP_VOIDING
        WITNESS.lost_revisions =
            WITNESS.lost_revisions | (BIT(FIRST_IDENTIFIER(disk.boot)) - BIT(claimed_revision + 1));
#endif
        approvals++
    fi
}

proctype Registration(byte witness) provided (!is_fenced) {
end:
    do
    :: d_step { disk.boot > 1 && !CONTAINS(asked_witnesses, witness) -> handle_register() }
    od
}

/* An attempt of another coordinator. */

#define ATTEMPT attempts[attempt]

inline decide_attempt(result) {
    ATTEMPT.outcome = result;
    ATTEMPT.acceptors = 0
}

inline resolve_attempt(record) {
    disk.records[attempt] = record;
    unresolved = unresolved & ~BIT(attempt);
#ifndef KEEP_UNVERIFIED_POSITION
    log_identity()
#endif
}

proctype Participant(byte attempt) provided (!is_fenced) {
end:
    do
    :: d_step { IS_CURRENT && ATTEMPT.revision == 0 &&
                (attempt == 0 || attempts[attempt - 1].revision != 0) ->
        disk.last_revision = MAX(disk.last_revision, FIRST_IDENTIFIER(disk.boot)) + 1;
        disk.records[attempt] = PREPARED;
        ATTEMPT.revision = disk.last_revision
    }
    :: d_step { ATTEMPT.revision != 0 && ATTEMPT.outcome == UNDECIDED -> decide_attempt(ABORTED) }
    :: d_step { is_registered && disk.records[attempt] == PREPARED && ATTEMPT.outcome == ABORTED ->
        resolve_attempt(ABSENT)
    }
    :: d_step { is_registered && disk.records[attempt] == PREPARED && ATTEMPT.outcome == COMMITTED ->
        resolve_attempt(APPLIED);
        disk.position++
    }
    :: d_step { IS_CURRENT && disk.records[attempt] == APPLIED && !ATTEMPT.is_confirmed ->
        ATTEMPT.is_confirmed = true;
        confirmed_position = MAX(confirmed_position, disk.position)
    }
#ifdef TRUST_FINISHED_AFTER_RESTART
    :: d_step { disk.records[attempt] == PREPARED && ATTEMPT.is_confirmed -> resolve_attempt(ABSENT) }
#endif
    :: d_step { IS_CURRENT && ATTEMPT.outcome == COMMITTED -> assert(disk.records[attempt] != ABSENT) }
    od
}

#define IS_FORGOTTEN CONTAINS(WITNESS.forgotten_attempts, attempt)

proctype Acceptor(byte attempt, witness) provided (!is_fenced) {
end:
    do
    :: d_step { ATTEMPT.revision != 0 && !CONTAINS(ATTEMPT.acceptors, witness) && !IS_FORGOTTEN &&
                !CONTAINS(WITNESS.lost_revisions, ATTEMPT.revision) ->
        ATTEMPT.acceptors = ATTEMPT.acceptors | (ATTEMPT.outcome == UNDECIDED) << witness;
        WITNESS.last_revision = MAX(WITNESS.last_revision, ATTEMPT.revision);
        if
        :: COUNT(ATTEMPT.acceptors) >= 2 -> decide_attempt(COMMITTED)
        :: else
        fi
    }
    :: d_step { (ATTEMPT.is_confirmed || ATTEMPT.outcome == ABORTED) && !IS_FORGOTTEN ->
        WITNESS.forgotten_attempts = WITNESS.forgotten_attempts | BIT(attempt);
        WITNESS.position = confirmed_position
    }
    /* Fencing.verify_position. */
    :: d_step { is_registered && disk.records[attempt] == PREPARED && IS_FORGOTTEN ->
        if
#ifndef TRUST_FORGOTTEN
        :: CONTAINS(unresolved, attempt) && WITNESS.position > claimed_position ->
            assert(has_lost_state);
            is_fenced = true
#endif
        :: else -> resolve_attempt(ABSENT)
        fi
    }
    od
}

/* Restarts and local writes. */

inline copy_disk(source, target) {
    for (loop_index : 0 .. ATTEMPT_COUNT - 1) { target.records[loop_index] = source.records[loop_index] }
    target.boot = source.boot;
    target.last_revision = source.last_revision;
    target.position = source.position;
    target.unverified_position = source.unverified_position
}

inline start_boot() {
    unresolved = 0;
    for (loop_index : 0 .. ATTEMPT_COUNT - 1) {
        unresolved = unresolved | (disk.records[loop_index] == PREPARED) << loop_index
    }
    restart_count++;
    if
    :: restart_count == MAX_RESTARTS -> copy_disk(initial_disk, backup); has_backup = false
    :: else
    fi;
    is_registered = false;
    asked_witnesses = 0;
    approvals = 0;
    disk.boot++;
    claimed_revision = disk.last_revision;
    claimed_position = (disk.unverified_position == NONE -> disk.position : disk.unverified_position);
#ifndef CLAIM_UNVERIFIED_WRITES
    disk.unverified_position = claimed_position;
#endif
#ifdef CLAIM_UNREGISTERED_BOOT
    disk.last_revision = FIRST_IDENTIFIER(disk.boot);
#endif
}

active proctype Peer() provided (!is_fenced) {
    byte attempt, witness, restart_count, local_write_count;
    atomic {
        for (witness : 0 .. 2) { run Registration(witness) }
        for (attempt : 0 .. ATTEMPT_COUNT - 1) {
            run Participant(attempt);
            for (witness : 0 .. 2) { run Acceptor(attempt, witness) }
        }
    }
end:
    do
    :: d_step { !is_registered && approvals >= 2 ->
        assert(!CONTAINS(registered_boots, disk.boot));
        registered_boots = registered_boots | BIT(disk.boot);
        is_registered = true;
        disk.last_revision = FIRST_IDENTIFIER(disk.boot);
        log_identity()
    }
    /* A peer that cannot reach its witnesses takes local writes too. */
    :: d_step { local_write_count < MAX_LOCAL_WRITES -> local_write_count++; disk.position++ }
    :: d_step { restart_count < MAX_RESTARTS && !has_backup -> copy_disk(disk, backup); has_backup = true }
    :: d_step { restart_count < MAX_RESTARTS -> start_boot() }
    :: d_step { restart_count < MAX_RESTARTS && has_backup ->
        copy_disk(backup, disk);
        has_lost_state = true;
        start_boot()
    }
#ifdef LOSE_WITNESS_DISK
    /* A witness's recovery copies no range of lost revisions that a copied record names. */
    :: witnesses[0].lost_revisions = 0
#endif
#if LOSES_WITNESS_DISK
    /* While no witness holds a record, it copies the ranges of the others. */
    :: d_step { is_registered && attempts[0].acceptors == 0 && attempts[0].outcome == UNDECIDED ->
#ifdef SKIP_RANGE_COPY
        witnesses[0].lost_revisions = 0
#else
        witnesses[0].lost_revisions = witnesses[1].lost_revisions | witnesses[2].lost_revisions
#endif
    }
#endif
    od
}
