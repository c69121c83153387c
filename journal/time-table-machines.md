# Where the time goes on 1,000 machines

## Question

[The first run on 1,000 one-core machines](scaling-machines.md) committed 20,326 writes/s at a standard p99 of 135 ms, and the commit protocol has been redesigned twice since.
Do the same machines now sustain 30,000/s within 150 ms with at least 5,000 peers, and what is the first limit? Do the promises hold when 1% of the machines lose power, with their
unsynced writes, while others are partitioned? One machine can neither run 5,000 peers nor lose its page cache.

A rehearsal on 30 such machines comes first. It asks which placement and how many regions give the lowest p99 at 30 writes/s per machine.
