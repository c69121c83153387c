/*
 * Asynchronous trials at one peer. Follows trial_runner.py, apply/history.py and apply/queue.py.
 *
 * Safety: a result that the peer uses, accepted or refused, read the current version of each of its rows.
 * Progress: a trial that keeps its locks and then escalates runs a bounded number of times.
 *
 * The trial reads one or two rows of its choice, one statement at a time. Other transactions each lock one
 * row and apply a write to it. The peer learns of an apply, and of the trial's result, at any later time.
 */
#include "common.pml"

#define ALL_ROWS (BIT(ROW_COUNT) - 1)

byte database_position, peer_position;
byte versions[ROW_COUNT]; /* The position of the commit that last wrote each row. */
byte history[MAX_COMMITS + 1]; /* The rows of each commit that the peer knows to be applied. */
byte writer_locks, trial_locks;
bool is_applying;
hidden byte loop_index;

inline select_row(row) {
    row = 0;
    do
    :: row < ROW_COUNT - 1 -> row++
    :: break
    od
}

active [2] proctype Writer() {
    byte row;
end:
    do
    :: atomic { select_row(row) }
       if
       :: d_step { !CONTAINS(writer_locks | trial_locks, row) -> writer_locks = writer_locks | BIT(row) }
          if
          :: d_step { !is_applying && database_position < MAX_COMMITS ->
                 is_applying = true;
                 database_position++;
                 versions[row] = database_position
             }
#ifdef RELEASE_BEFORE_HISTORY
             writer_locks = writer_locks & ~BIT(row);
#endif
             d_step { peer_position++; history[peer_position] = BIT(row); is_applying = false }
          :: database_position == MAX_COMMITS
          fi;
          writer_locks = writer_locks & ~BIT(row)
       :: else
       fi
    od
}

active proctype Trial() {
    byte snapshot_position, first_row, second_row, first_version, second_version;
    byte read_rows, stale_count;
    bool is_stale, is_refused;
run_trial:
    snapshot_position = database_position;
    atomic { select_row(first_row); first_version = versions[first_row] }
    atomic { select_row(second_row); second_version = versions[second_row] }
#ifdef REPORT_FINAL_POSITION
    snapshot_position = database_position;
#endif
    atomic {
        if
        :: is_refused = true
        :: is_refused = false
        fi;
        read_rows = BIT(first_row) | BIT(second_row);
        d_step {
            is_stale = false;
            for (loop_index : snapshot_position + 1 .. peer_position) {
                is_stale = is_stale || (history[loop_index] & read_rows & ~trial_locks) != 0
            }
#ifdef SKIP_VALIDATION
            is_stale = false;
#endif
#ifdef TRUST_REFUSAL
            is_stale = is_stale && !is_refused;
#endif
            stale_count = stale_count + is_stale
        }
        assert(stale_count <= MAX_STALE_COUNT);
#ifndef SKIP_ESCALATION
        read_rows = (stale_count == MAX_STALE_COUNT -> ALL_ROWS : read_rows);
#endif
        /* Younger writers queue behind a waiter, so a wait ends with the same protection as a grant. */
        trial_locks = trial_locks | read_rows;
        if
        :: (writer_locks & read_rows) != 0 -> (writer_locks & read_rows) == 0; goto run_trial
        :: (writer_locks & read_rows) == 0 && is_stale ->
#ifdef RELEASE_STALE_LOCKS
            trial_locks = 0;
#endif
            goto run_trial
        :: else
        fi
    }
    assert(first_version == versions[first_row] && second_version == versions[second_row])
}
