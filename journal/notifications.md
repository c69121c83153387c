# Notifications of a trial

## Problem

HTTP writes and incoming changes run the member's triggers in a transaction that rolls back, and the apply fires no
trigger. A `NOTIFY` was therefore lost although the write committed. A warning at start-up was the only defense.

## Options

| Option | Verdict |
|---|---|
| Refuse such a schema | Rejected. Notifying triggers are ordinary, and they work on the SQL port. |
| Commit the trial's own transaction | Not built. It holds row locks until the vote, and loses batching and pipelining. |
| Fire the trigger again in the apply | Not built. It would repeat its writes, and could compute another payload. |
| A function that precedes `pg_notify` in the search path | It sees the payload, but misses `NOTIFY` statements, qualified calls and compiled code, without any sign. |
| `trace_notify` | It reports every notification with its call stack, but no payload. |
| **Chosen: both** | The function records its arguments. The payload of a `NOTIFY` is a literal, so it is in the call stack. Any other trace refuses the write. |

A notification is an operation like a row change, so savepoints, refused steps, revisions and recovery need no code for it.
The function also queues a guard event, by which the server confirms that no exception handler has undone the call. A
`NOTIFY` statement has no such event, so it is refused below a handler.

## What it costs

A function with its own `search_path` must name the peer's schema there. No setting or log of the server was found that
shows the arguments of the built-in function. `current_schema` would return the peer's schema, so it is refused.
[safeguard-costs.md](safeguard-costs.md) has the CPU time.
