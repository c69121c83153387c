/*
 * The authority raises the protocol level while nodes upgrade, roll back, crash and exchange messages.
 * Follows runtime/levels.py and runtime/connection.py. Node 0 coordinates, node 1 relays and node 2 receives.
 *
 * Safety: a node handles only messages whose level it has stored and its release supports, the level of a
 * node never falls, and only the authority raises it.
 *
 * The authority's check of the releases is omitted, because a node can roll back right after it.
 */
#define MEMBER_COUNT 3
#define LOW 0
#define HIGH 1

mtype = { GREETING, DELTA };

bit max_level[MEMBER_COUNT];    /* Of the installed release. */
bit stored_level[MEMBER_COUNT];
bit level[MEMBER_COUNT];        /* In memory. */
bit used_level[MEMBER_COUNT];   /* The highest of any message that the node has handled or sent. */
bool is_running[MEMBER_COUNT] = true;
bool is_signed;
byte restart_count;

/* Link i is the connection from node i to node i + 1. A frame has a level, and a greeting may be signed. */
chan link[MEMBER_COUNT - 1] = [QUEUE_LENGTH] of { mtype, bit, bool };
bool is_open[MEMBER_COUNT - 1];
bool has_signature[MEMBER_COUNT];

inline close_link(index) {
    is_open[index] = false;
    do
    :: link[index] ? _, _, _
    :: empty(link[index]) -> break
    od
}

inline raise_level(node) {
    level[node] = HIGH;
    has_signature[node] = true;
#ifndef USE_BEFORE_STORE
    stored_level[node] = HIGH;
#endif
#ifndef SKIP_UPDATE
    if
    :: node < MEMBER_COUNT - 1 && is_open[node] ->
        if
        :: nfull(link[node]) -> link[node] ! GREETING, HIGH, true
        :: full(link[node]) ->
#ifdef DROP_UPDATE
            skip
#else
            close_link(node)
#endif
        fi
    :: else
    fi
#endif
}

active [MEMBER_COUNT] proctype Node() {
    bit frame_level;
    bool is_frame_signed;
    mtype kind;
end:
    do
    /* The publisher's greeting. */
    :: atomic { is_running[_pid] && max_level[_pid] == HIGH && level[_pid] == LOW ->
        is_signed = true;
        raise_level(_pid)
    }
    :: atomic { is_running[_pid] && _pid < MEMBER_COUNT - 1 && !is_open[_pid] && is_running[_pid + 1] ->
        is_open[_pid] = true;
        link[_pid] ! GREETING, level[_pid], has_signature[_pid]
    }
    :: atomic { _pid == 0 && is_open[0] && nfull(link[0]) ->
        used_level[0] = used_level[0] | level[0];
        link[0] ! DELTA, level[0], false
    }
    :: atomic { _pid > 0 && nempty(link[_pid - (_pid > 0)]) ->
        link[_pid - 1] ? kind, frame_level, is_frame_signed;
        if
        :: kind == GREETING && frame_level > level[_pid] ->
            if
#ifdef TRUST_UNSIGNED_LEVEL
            :: frame_level <= max_level[_pid] -> raise_level(_pid); assert(is_signed)
#else
            :: frame_level <= max_level[_pid] && is_frame_signed -> raise_level(_pid); assert(is_signed)
#endif
            :: else -> close_link(_pid - 1)
            fi
        :: kind == DELTA ->
            assert(frame_level <= stored_level[_pid] && frame_level <= max_level[_pid]);
            used_level[_pid] = used_level[_pid] | frame_level;
            if
            :: _pid < MEMBER_COUNT - 1 && is_open[_pid] && len(link[_pid]) < QUEUE_LENGTH ->
                link[_pid] ! DELTA, frame_level, false  /* The header keeps the coordinator's level. */
            :: else
            fi
        :: else
        fi;
        kind = 0; frame_level = 0; is_frame_signed = false
    }
    :: atomic { is_running[_pid] && restart_count < MAX_RESTARTS ->
        restart_count++;
        is_running[_pid] = false;
        if :: _pid > 0 -> close_link(_pid - 1) :: else fi;
        if :: _pid < MEMBER_COUNT - 1 -> close_link(_pid) :: else fi
    }
    /* A start with either release. */
    :: atomic { !is_running[_pid] ->
        if :: max_level[_pid] = LOW :: max_level[_pid] = HIGH fi;
        if
#ifdef IGNORE_STORED_LEVEL
        :: true ->
#else
        :: stored_level[_pid] <= max_level[_pid] ->
#endif
            is_running[_pid] = true;
            level[_pid] = stored_level[_pid] & max_level[_pid];
            has_signature[_pid] = has_signature[_pid] && level[_pid];
            assert(level[_pid] >= used_level[_pid])
        :: else
        fi
    }
    /* A start with an empty disk, and an alliance.toml whose level the authority may not have published. */
    :: atomic { !is_running[_pid] ->
        is_running[_pid] = true;
        max_level[_pid] = HIGH;
        if :: level[_pid] = LOW :: level[_pid] = HIGH fi;
        stored_level[_pid] = level[_pid];
        used_level[_pid] = LOW;
        has_signature[_pid] = false
    }
    od
}
