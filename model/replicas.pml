/*
 * The three replicas of one member, and their configuration. Follows src/dejima/replication.
 *
 * Safety: a promoted replica has every acknowledged record, a replaced primary acknowledges nothing that its
 * successor lacks, and a confirmed read sees every record that was acknowledged before it began.
 *
 * The witnesses are reduced to their result: a register with an atomic compare-and-swap. A log is the set of its
 * records. Later records have higher bits, so the larger number is the longer log.
 */
#include "common.pml"

#define NONE 255
#define HAS_ALL(set, subset) (((set) & (subset)) == (subset))

mtype = { CONNECTED, VALIDATED, STREAMING };

byte epoch = 1, primary = 0, in_sync = 7, previous_in_sync = 7;

typedef Replica {
    byte log;
    byte own_epoch; /* 0 for a standby. */
    bool is_verified = true;
    byte leader; /* The primary whose connection this standby serves. */
    mtype link = STREAMING;
    byte required; /* The replicas whose replies this primary waits for. */
    byte replies; /* To the current round, or 0 between rounds. */
    bool is_round_stale /* A record that this replica lacks was acknowledged before the round began. */
};
Replica replicas[3];
byte acknowledged, record_count, restart_count, change_count;
bool has_lost_disk;
hidden byte loop_index;

#define SELF replicas[self]
#define OTHER replicas[other]
#define IS_PRIMARY (SELF.own_epoch != 0)
#define IS_LINKED(state) (IS_PRIMARY && OTHER.leader == self && OTHER.link == state)

#ifdef COMPARE_WITH_ANY_REPLICA
#define OUTRANKS(index) (index != self && replicas[index].own_epoch == 0 && replicas[index].log <= SELF.log)
#define HAS_LONGEST_LOG (OUTRANKS(0) || OUTRANKS(1) || OUTRANKS(2))
#else
#define OUTRANKS(index) (!CONTAINS(in_sync, index) || replicas[index].own_epoch == 0 && replicas[index].log <= SELF.log)
#define HAS_LONGEST_LOG (OUTRANKS(0) && OUTRANKS(1) && OUTRANKS(2))
#endif

#ifdef READ_OLD_CONFIGURATION
#define IS_IN_SYNC CONTAINS(in_sync | previous_in_sync, self)
#else
#define IS_IN_SYNC CONTAINS(in_sync, self)
#endif

inline set_in_sync(value) {
#ifdef READ_OLD_CONFIGURATION
    previous_in_sync = in_sync;
#endif
    in_sync = value
}

proctype Link(byte self, other) {
end:
    do
    :: d_step { IS_PRIMARY && OTHER.own_epoch == 0 && OTHER.leader != self ->
        OTHER.leader = self;
#ifdef SKIP_EPOCH_VALIDATION
        OTHER.link = VALIDATED
#else
        OTHER.link = CONNECTED
#endif
    }
    :: d_step { IS_LINKED(CONNECTED) && SELF.own_epoch == epoch -> OTHER.link = VALIDATED }
    :: d_step { IS_LINKED(VALIDATED) -> OTHER.log = SELF.log; OTHER.is_verified = true; OTHER.link = STREAMING }
    :: d_step { IS_LINKED(STREAMING) && SELF.replies != 0 ->
        OTHER.log = SELF.log;
        SELF.replies = SELF.replies | BIT(other)
    }
    :: d_step { IS_LINKED(STREAMING) && OTHER.log == SELF.log -> SELF.required = SELF.required | BIT(other) }
    :: d_step { SELF.own_epoch == epoch && CONTAINS(SELF.required & ~in_sync, other) ->
        set_in_sync(in_sync | BIT(other))
    }
    :: d_step { SELF.own_epoch == epoch && CONTAINS(SELF.required, other) && change_count < MAX_REMOVALS &&
                COUNT(in_sync & ~BIT(other)) >= MIN_LOG_COPIES ->
        change_count++;
        set_in_sync(in_sync & ~BIT(other));
        SELF.required = SELF.required & ~BIT(other)
    }
#ifdef CONTINUE_BEFORE_REMOVAL
    :: d_step { IS_PRIMARY -> SELF.required = SELF.required & ~BIT(other) }
#endif
    od
}

proctype Process(byte self) {
end:
    do
    /* A round writes a record, or confirms a read or the log that a new primary is about to replay. */
    :: d_step { IS_PRIMARY && SELF.replies == 0 && record_count < MAX_RECORDS ->
        SELF.log = SELF.log | BIT(record_count);
        record_count++;
        SELF.replies = BIT(self)
    }
    :: d_step { IS_PRIMARY && SELF.replies == 0 ->
        SELF.is_round_stale = !HAS_ALL(SELF.log, acknowledged);
#ifdef READ_WITHOUT_CONFIRMATION
        assert(!SELF.is_round_stale);
#endif
        SELF.replies = BIT(self)
    }
    :: d_step { IS_PRIMARY && HAS_ALL(SELF.replies, SELF.required) ->
        assert(!SELF.is_round_stale);
        acknowledged = acknowledged | SELF.log;
        assert(replicas[primary].own_epoch != epoch || HAS_ALL(replicas[primary].log, acknowledged));
        SELF.replies = 0
    }
    :: d_step { !IS_PRIMARY && epoch < MAX_EPOCH && IS_IN_SYNC && (SELF.is_verified || HAS_LONGEST_LOG) ->
        assert(HAS_ALL(SELF.log, acknowledged));
#ifndef COMPARE_WITHOUT_EPOCH
        for (loop_index : 0 .. 2) {
            if
            :: !SELF.is_verified && CONTAINS(in_sync, loop_index) ->
                replicas[loop_index].leader = NONE;
                replicas[loop_index].link = CONNECTED
            :: else
            fi
        }
#endif
#ifndef FOLLOW_AFTER_PROMOTION
        SELF.leader = NONE;
        SELF.link = CONNECTED;
#endif
#ifdef APPLY_BEFORE_REPLICATION
        acknowledged = acknowledged | SELF.log;
#endif
        epoch++;
        primary = self;
        SELF.own_epoch = epoch;
        SELF.required = in_sync | BIT(self)
    }
    :: atomic { restart_count < MAX_RESTARTS ->
        d_step {
            restart_count++;
            for (loop_index : 0 .. 2) {
                if
                :: loop_index == self || replicas[loop_index].leader == self ->
                    replicas[loop_index].leader = NONE;
                    replicas[loop_index].link = CONNECTED
                :: else
                fi
            }
            SELF.own_epoch = 0;
            SELF.required = 0;
            SELF.replies = 0;
#ifndef TRUST_DISK_AFTER_RESTART
            SELF.is_verified = false;
#endif
            SELF.is_round_stale = false
        }
        if
        :: MIN_LOG_COPIES > 1 && !has_lost_disk -> has_lost_disk = true; SELF.log = 0
        :: skip
        fi
    }
    od
}

init {
    byte self;
    atomic {
        replicas[0].own_epoch = 1;
        replicas[0].required = 7;
        replicas[0].leader = NONE;
        for (self : 0 .. 2) {
            run Process(self);
            run Link(self, (self + 1) % 3);
            run Link(self, (self + 2) % 3)
        }
    }
}
