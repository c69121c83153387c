/*
 * A relay withholds a row that a flag from another path could hide. It releases the row without a `Proceed`
 * if no other peer can have the write. Follows `PartialInputFilter.release_sole_steps`.
 *
 *   origin -- row --> relay -- row, unless the flag is set --> outsider
 *   origin or relay -- flag --> detour -- flag --> relay
 *
 * A batch has two such writes of the same row, so the second one's delta carries the first one's values.
 *
 * Safety: the outsider gets the values of a write only if no flag of that write hides the row.
 * Progress: all other values reach the outsider.
 */
#include "common.pml"

#define STEP_COUNT 2

mtype = { NOBODY, ORIGIN, RELAY };

mtype flag_sender[STEP_COUNT];
byte to_detour, to_relay, hidden_steps, released; /* Sets of steps. */
bool has_evaluated;
byte step;

inline release_step() {
    assert(flag_sender[step] == NOBODY || CONTAINS(hidden_steps, step));
    assert(flag_sender[0] == NOBODY || CONTAINS(hidden_steps, 0));
    released = released | BIT(step)
}

active proctype batch() {
    atomic {
        for (step : 0 .. STEP_COUNT - 1) {
            if
            :: flag_sender[step] = NOBODY
            :: flag_sender[step] = ORIGIN; to_detour = to_detour | BIT(step)
            :: flag_sender[step] = RELAY
            fi
        }
        step = 0
    }
end:
    do
    /* The relay's first trial. `Delta.is_only_delta` tells it whether the origin has sent a flag. */
    :: atomic { !has_evaluated ->
        has_evaluated = true;
        for (step : 0 .. STEP_COUNT - 1) {
            to_detour = to_detour | (flag_sender[step] == RELAY -> BIT(step) : 0);
            if
            :: (true
#ifndef IGNORE_OTHER_DELTAS
               && flag_sender[step] != ORIGIN
#endif
#ifndef IGNORE_OWN_OUTPUTS
               && flag_sender[step] != RELAY
#endif
#ifndef PASS_WITHHELD_STEP
               && released == BIT(step) - 1
#endif
               ) -> release_step()
            :: else
            fi
        }
        step = 0
    }
    :: atomic { CONTAINS(to_detour, 0) -> to_detour = to_detour & ~BIT(0); to_relay = to_relay | BIT(0) }
    :: atomic { CONTAINS(to_detour, 1) -> to_detour = to_detour & ~BIT(1); to_relay = to_relay | BIT(1) }
    :: atomic { to_relay -> hidden_steps = hidden_steps | to_relay; to_relay = 0 }

    /* At quiescence the coordinator sends a `Proceed`. */
    :: atomic { has_evaluated && !to_detour && !to_relay && released != BIT(STEP_COUNT) - 1 ->
        for (step : 0 .. STEP_COUNT - 1) { release_step() }
        step = 0
    }
    :: atomic { timeout -> assert(released == BIT(STEP_COUNT) - 1) }
    od
}
