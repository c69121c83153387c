# When a witness is ready

## Problem

The rotation test restarts one witness, waits for `ready`, and stops the next. Once it saw an `unavailable` write. A loop of
those three steps on six clusters failed once in 100 s. Its logs show two races:

- The witness was ready 19 ms before it had connected to the third witness. `ready` meant that it serves, which needs the state of one
  other witness. Recovery needs both, and without it the transactions in flight cannot be decided.
- One peer connected to the restarted witness 16 ms after the next one had stopped. It deemed both unreachable.

The first race was worse than a refusal. The manual told operators to replace the next witness's disk after `ready`, which could lose a
commit record that only those two had held.

## Options

| Option | Verdict |
|---|---|
| A fixed delay, as for a restarted peer | Guesses the time of a handshake, and says nothing about recovery. |
| Ready only after recovery | A witness that restarts while another is down would serve, but never be ready. |
| **Chosen:** ready after recovery and a pong or a failed connection for each peer, or after 3 s | A separate `recovered` event gates the replacement of a disk. |
