/*
 * The owner of a range runs its waiting claims in pipelined batches. Each claim takes the first free row, and
 * some member refuses an arbitrary set of (claim, row) pairs. Follows contention/range_queue.py.
 *
 * A refused step aborts its batch and all later ones. The retry runs it as a probe, followed by a substitute
 * that takes its row, so that the other steps keep the rows which their members have accepted.
 * An early abort acts on provisional votes of any open batch, so it may make a probe of any claim, but only
 * until all members have once accepted that claim as a probe. The model allows fewer substitutions than the code.
 *
 * Safety: a claim commits with the first free row of its serial position, and is rejected only for that row.
 * Progress: every claim gets an outcome, and complete votes abort the first batch at most three times in a row.
 */
#include "common.pml"

#define MAX_OPEN_COUNT 2
#define MAX_SUBSTITUTION_COUNT 2
#define EARLY_CLAIM 1 /* With early aborts for every claim, the check passes in 8.9 million states. */
#define ROW_COUNT CLAIM_COUNT

mtype = { UNKNOWN, ACCEPTED, REFUSED };

typedef Batch { byte size; byte claims[CLAIM_COUNT]; byte rows[CLAIM_COUNT]; bool is_probe[CLAIM_COUNT] }
Batch batches[MAX_OPEN_COUNT];
byte open_count;

/* The verdict on a pair is chosen at its first use. */
mtype verdicts[CLAIM_COUNT * ROW_COUNT] = UNKNOWN;
#define VERDICT(batch, step) verdicts[batches[batch].claims[step] * ROW_COUNT + batches[batch].rows[step]]

byte waiting[CLAIM_COUNT];
byte waiting_count, arrived_count;
byte probes, unsubstituted, accepted_probes, finished; /* Sets of claims. */
byte early_abort_count;
byte retry_size; /* The waiting claims that the last aborted batch has evaluated. */
byte refusal_count, fault_count;
byte committed_row_count; /* Rows are taken in order, so this is the first free one. */
byte step, other, row, claim, size, refused;

inline insert_waiting(position, value) {
    other = waiting_count;
    do :: other > position -> waiting[other] = waiting[other - 1]; other-- :: else -> break od;
    waiting[position] = value;
    waiting_count++
}

inline remove_waiting(position) {
    claim = waiting[position];
    other = position;
    waiting_count--;
    do :: other < waiting_count -> waiting[other] = waiting[other + 1]; other++ :: else -> break od;
    waiting[waiting_count] = 0
}

inline clear_step(batch) {
    batches[batch].claims[step] = 0; batches[batch].rows[step] = 0; batches[batch].is_probe[step] = false
}

inline requeue_last_batch() {
    open_count--;
    step = batches[open_count].size;
    batches[open_count].size = 0;
    do
    :: step > 0 -> step--; insert_waiting(0, batches[open_count].claims[step]); clear_step(open_count)
    :: else -> break
    od
}

inline remove_first_batch() {
    open_count--;
    batches[0].size = batches[1].size;
    batches[1].size = 0;
    for (step : 0 .. CLAIM_COUNT - 1) {
        batches[0].claims[step] = batches[1].claims[step];
        batches[0].rows[step] = batches[1].rows[step];
        batches[0].is_probe[step] = batches[1].is_probe[step];
        clear_step(1)
    }
}

/* Moves the first claim after the retry, or else the retry's last one, behind each new probe. */
inline insert_substitutes() {
    step = 0;
    do
    :: step < size ->
        if
        :: CONTAINS(unsubstituted, waiting[step]) && size < waiting_count ->
            remove_waiting(size); insert_waiting(step + 1, claim); size++
        :: CONTAINS(unsubstituted, waiting[step]) && size == waiting_count && step + 1 < size &&
           !CONTAINS(probes, waiting[size - 1]) ->
            remove_waiting(size - 1); insert_waiting(step + 1, claim)
        :: else
        fi;
        step++
    :: else -> break
    od;
    unsubstituted = 0
}

inline reset_scratch() { step = 0; other = 0; row = 0; claim = 0; size = 0; refused = 0 }

active proctype Owner() {
end:
    do
    :: d_step { arrived_count < CLAIM_COUNT ->
        insert_waiting(waiting_count, arrived_count); arrived_count++; reset_scratch()
    }

    /* A batch runs on the operations of the open one. */
    :: atomic { waiting_count > 0 && open_count < MAX_OPEN_COUNT ->
        size = (retry_size > 0 -> retry_size : waiting_count);
        retry_size = 0;
        insert_substitutes();
        row = committed_row_count;
#ifndef IGNORE_OPEN_BATCHES
        for (step : 0 .. batches[0].size - 1) { row = row + !batches[0].is_probe[step] }
#endif
        batches[open_count].size = size;
        for (step : 0 .. size - 1) {
            remove_waiting(0);
            batches[open_count].claims[step] = claim;
            batches[open_count].rows[step] = row;
            batches[open_count].is_probe[step] = CONTAINS(probes, claim);
            row = row + !CONTAINS(probes, claim);
            if
            :: VERDICT(open_count, step) == UNKNOWN -> VERDICT(open_count, step) = ACCEPTED
            :: VERDICT(open_count, step) == UNKNOWN -> VERDICT(open_count, step) = REFUSED
            :: else
            fi
        }
        open_count++;
        reset_scratch()
    }

    /* The votes of the first batch are complete. */
    :: atomic { open_count > 0 ->
        for (step : 0 .. batches[0].size - 1) {
            claim = batches[0].claims[step];
            if
            :: VERDICT(0, step) == REFUSED && !batches[0].is_probe[step] ->
                refused = refused | BIT(claim)
#ifndef SUBSTITUTE_WITHOUT_END
            :: VERDICT(0, step) != REFUSED && refused && refusal_count >= MAX_SUBSTITUTION_COUNT ->
                refused = refused | BIT(claim)
#endif
            :: else
            fi
        }
        if
        :: refused ->
#ifdef REJECT_AT_ABORT
            for (step : 0 .. batches[0].size - 1) {
                /* It counts as rejected before all steps of the aborted batch. */
                assert(VERDICT(0, step) != REFUSED ||
                       verdicts[batches[0].claims[step] * ROW_COUNT + committed_row_count] != ACCEPTED)
            }
#endif
            probes = probes | refused;
            unsubstituted = refused;
#ifndef SUBSTITUTE_WITHOUT_END
            unsubstituted = (refusal_count >= MAX_SUBSTITUTION_COUNT -> 0 : refused);
#endif
            refusal_count++;
            assert(refusal_count <= MAX_SUBSTITUTION_COUNT + 1);
            retry_size = batches[0].size;
#ifdef KEEP_SUCCESSORS
            for (step : 0 .. retry_size - 1) { insert_waiting(step, batches[0].claims[step]) }
            remove_first_batch()
#else
            do :: open_count > 0 -> requeue_last_batch() :: else -> break od
#endif
        :: else ->
            for (step : 0 .. batches[0].size - 1) {
                claim = batches[0].claims[step];
                assert(batches[0].rows[step] == committed_row_count && !CONTAINS(finished, claim));
                probes = probes & ~BIT(claim);
                if
                :: batches[0].is_probe[step] && VERDICT(0, step) == ACCEPTED ->
                    insert_waiting(0, claim); accepted_probes = accepted_probes | BIT(claim)
                :: else ->
                    finished = finished | BIT(claim);
                    committed_row_count = committed_row_count + !batches[0].is_probe[step]
                fi
            }
            refusal_count = 0;
            remove_first_batch()
        fi;
        reset_scratch()
    }

    /* Some votes of any open batch refuse one step, rightly or not. */
    :: atomic { open_count > 0 ->
        if :: row = 0 :: open_count > 1 -> row = 1 fi;
        select(step : 0 .. batches[row].size - 1);
        claim = batches[row].claims[step];
        if
        :: claim != EARLY_CLAIM || CONTAINS(probes, claim)
#ifndef ABORT_EARLY_WITHOUT_END
        :: CONTAINS(accepted_probes, claim)
#endif
        :: else ->
            early_abort_count++;
            assert(early_abort_count == 1);
            probes = probes | BIT(claim);
            unsubstituted = BIT(claim);
            retry_size = batches[row].size;
            refusal_count = (row == 0 -> 0 : refusal_count);
            do :: open_count > row -> requeue_last_batch() :: else -> break od
        fi;
        reset_scratch()
    }

    /* A wound, a seal or a restart of a member aborts the last batch, or both. */
    :: atomic { open_count > 0 && fault_count < MAX_FAULTS ->
        fault_count++;
        retry_size = 0;
        refusal_count = 0;
        unsubstituted = 0;
        requeue_last_batch();
        if :: open_count > 0 -> requeue_last_batch() :: skip fi;
        reset_scratch()
    }
    :: atomic { timeout -> assert(finished == BIT(CLAIM_COUNT) - 1) }
    od
}
