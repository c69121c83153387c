# What a hint says

## Problem

A peer that sends a change too early must wait longer in the next attempt. The first hints said "wait for N deltas of
group G". At a592b95, twelve of 100,000 seeds rejected a valid write as `non_convergent`. Repeating the whole search up to
ten times left one, 85865.

The guess was that the search for the culprit is incomplete. It was, but the trace of 85865 showed a simpler cause. A
neighbour sent one delta for one table and a second for another, where an earlier attempt had combined them. The first
delta satisfied the hint, the peer repeated its error, and the coordinator took a repeated hint as proof of non-convergence.
Counts of deltas depend on the schedule.

## Options

| Option | Verdict |
|---|---|
| Repeat the search | Built (a73fa41). It lowers the probability, and makes every true rejection in a cycle ten times slower. |
| Merge two changes of one row column by column | On paper. It needs no hints for this case, but a putback that wrongly changes another column would then commit. |
| Let the coordinator try all release orders | On paper. It is complete, but a true rejection must exhaust up to 120 orders of five peers, at three hops per peer each. |
| **Chosen:** name the shape of the withdrawn change | The group, table and changed columns are the same in every attempt. |

## Details

- The peer withholds only changes of that shape. Everything else flows, so two waiting peers rarely wait for each other.
- A partial sum has the shape of the complete one. Its hint also holds the number of cells that the complete result changes.
  If that proves insufficient, the peer waits until the coordinator releases it.
- Other peers see digests of the shape and the number, under a key of the peer's boot. The earlier hints showed group names to every participant.
- A peer with contradicting deltas forwards each maximal accepted subset, so that the culprit learns of its error. Two gaps
  are closed. Subsets now grow from every pair of deltas: growing from one could add a wrong wide delta before the second narrow one. And the peer's own
  outputs count as candidates, because a neighbour does not repeat them (seed 15369).

## Result

`tests/protocol/test_hints.py` runs three kinds of write from every origin of a random cyclic layout. On layouts 0 to 399, the
earlier code with its ten searches fails one, and this code with one search fails none. The changes were not measured separately.

The search is still bounded: 32 candidates, 32 outputs, and subsets grown from pairs. A row that is split among three
or more narrow views and also travels whole in the same cycle is not covered by the argument or by the tests.

## Filtered views

With a filter on every view of `tests/protocol/test_split_rows.py`, 9 of the first 41 layouts rejected a valid write. The guess was that one `Proceed` ends
both the wait for a hiding input and the hints. That caused none of the nine: the subsets of contradicting deltas were withheld for good, so no culprit asked for a hint.
Such a peer now votes `WAITING`. After `Proceed` it sends a subset's rows if the subsets with the omitted inputs still show them. A subset also
counted the peer's own output as its group's final input, and so disclosed a row. The guess was right for seeds 52 and 62, so the first `Proceed` now keeps the hints.
