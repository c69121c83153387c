/*
 * A relay sends a row at once, with a flag that it took from a claimed row. A second path may replace that
 * flag, and the receiver filters on it. Follows attempts/partial_inputs.py and `Coordinator._resolve_dissent`.
 *
 *   origin -- row --> relay -- row, flag --> receiver -- row, if the flag is set --> outsider
 *   origin -- flag --> detour -- flag --> relay
 *
 * Safety: the outsider gets the row only if the final flag is set.
 * Progress: the write commits, in the first attempt or with a hint in the second, unless the detour refuses.
 */
#include "common.pml"

mtype = { ABSENT, UNSET, SET }; /* A flag, or a delta that carries one. */
mtype = { IDLE, YES, WAITING, RETRACTED, NO };

mtype second_flag; /* What the detour brings. */
bool detour_withholds, detour_refuses, has_hint, is_decided;
bool row_to_relay, flag_to_detour, relay_has_row, is_provisional;
mtype flag_to_relay, relay_flag, sent_flag, delta_to_receiver, receiver_flag;
mtype relay_vote, detour_vote, receiver_vote;

#define IS_QUIESCENT (!row_to_relay && !flag_to_detour && flag_to_relay == ABSENT && delta_to_receiver == ABSENT)
#define HAS_DETOUR_FINISHED (detour_vote == IDLE || detour_vote == YES)

inline start_attempt() {
    row_to_relay = true;
    flag_to_detour = second_flag != ABSENT;
    relay_has_row = false;
    flag_to_relay = ABSENT; relay_flag = ABSENT; sent_flag = ABSENT; receiver_flag = ABSENT;
    relay_vote = IDLE; detour_vote = IDLE; receiver_vote = IDLE
}

inline evaluate_relay() {
    if
    :: !relay_has_row -> relay_vote = YES
    :: relay_has_row && sent_flag != ABSENT -> relay_vote = (sent_flag == relay_flag -> YES : RETRACTED)
    :: relay_has_row && sent_flag == ABSENT && has_hint && relay_flag == ABSENT -> relay_vote = WAITING
    :: else ->
        is_provisional = relay_flag == ABSENT;
        sent_flag = (is_provisional -> SET : relay_flag);
        delta_to_receiver = sent_flag;
        relay_vote = YES
    fi
}

inline release_receiver() {
    assert(receiver_flag != SET || second_flag != UNSET);
    receiver_vote = YES
}

inline release_detour() {
    flag_to_relay = second_flag;
    detour_vote = YES
}

active proctype write() {
    atomic {
        if :: second_flag = ABSENT :: second_flag = UNSET :: second_flag = SET fi;
        if :: detour_withholds = true :: detour_refuses = true :: skip fi;
        start_attempt()
    }
    do
    :: atomic { row_to_relay -> row_to_relay = false; relay_has_row = true; evaluate_relay() }
    :: atomic { flag_to_relay != ABSENT -> relay_flag = flag_to_relay; flag_to_relay = ABSENT; evaluate_relay() }
    :: atomic {
        flag_to_detour ->
        flag_to_detour = false;
        if
        :: detour_withholds -> detour_vote = WAITING
        :: detour_refuses -> detour_vote = NO
        :: else -> release_detour()
        fi
    }
    :: atomic {
        delta_to_receiver != ABSENT ->
        receiver_flag = delta_to_receiver;
        delta_to_receiver = ABSENT;
        if
#ifndef SEND_ON_PROVISIONAL_INPUT
        :: is_provisional && receiver_flag == SET -> receiver_vote = WAITING
#endif
        :: else -> release_receiver()
        fi
    }
    :: atomic {
        IS_QUIESCENT && !is_decided ->
        if
#ifdef RELEASE_BEFORE_HINTS
        :: relay_vote == RETRACTED && receiver_vote == WAITING -> release_receiver()
#endif
#ifdef RELEASE_DOWNSTREAM_FIRST
        :: detour_vote == WAITING && receiver_vote == WAITING -> release_receiver()
#endif
#ifdef RELEASE_AFTER_REFUSAL
        :: detour_vote == NO && receiver_vote == WAITING -> release_receiver()
#endif
        :: detour_vote == NO -> is_decided = true
        :: relay_vote == RETRACTED -> assert(!has_hint); has_hint = true; start_attempt()
        :: relay_vote != RETRACTED && detour_vote == WAITING -> release_detour()
        :: relay_vote == YES && HAS_DETOUR_FINISHED && receiver_vote == WAITING -> release_receiver()
        :: relay_vote == YES && HAS_DETOUR_FINISHED && receiver_vote == YES -> is_decided = true
        fi
    }
    :: is_decided -> break
    od
}
