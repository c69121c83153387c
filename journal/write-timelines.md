# Who was slow

## Problem

A delay of 400 ms at any of three members showed as the same `decide` phase. The histograms of `last_vote` name the member at the end of
the cascade, whichever one was slow, and cover one attempt in seven. A write that was answered `pending` had no id, and its record never changed.

## Blaming a member

| Option | Verdict |
|---|---|
| The last vote, or the largest gap between votes | Wrong in a chain. A member sends its deltas before its vote is durable, so the member behind a slow one often votes first. |
| Each voter reports its own time | It cannot see a slow link or its own pause, and every vote would grow. |
| **A member's first vote, less that of the member before it** | Chosen. The path is computed from the groups when someone asks. A vote that a lock has blocked does not count, or the wait would be charged to the next member. |

The coordinator appends one tuple for each vote and each confirmation. Nothing else is computed for a write that is neither slow nor looked up.
A write of three members in the simulator runs 66,672 bytecodes instead of 66,482, which is 0.3% more.
The owner of a range batch sends each origin the times of each of its writes in `Finished`, selected by the steps that each vote names.
That is what the origin would have seen in an attempt of its own. The host of a hot row's queue does the same for delegated writes, so votes on its turns name their steps too.

## Counting rejections

| Option | Verdict |
|---|---|
| A member counts its own votes with a refusal | A batch refuses a write, and then again as a probe. A refusal of partial input is not final at all. |
| The same, without repetitions of equal changes | Five equal writes of a client would count once. |
| **The origin tells the member when the rejection is final** | Chosen. It costs one small message per rejected write. The count trusts the origin, and misses a message that is lost. |

## Pending writes

An undecided write has no id yet, because the id names the attempt that commits. It now gets a provisional one, and the peer replies once more, to the
monitor, when the write ends. Slow records have their own list: at 3,000 writes/s, the last 10,000 outcomes cover three seconds.
