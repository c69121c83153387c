# Where the time goes after the cuts per write

## Question

[The last table](time-table-workers.md) had 3,000/s at a p99 of 495 ms, with refusals in every run. Since then hot rows run in larger batches, an aborted
range batch reuses its steps, and each write takes fewer calls. Does `production` now sustain 3,000/s for ten minutes without a failure, how far is it from
the skeleton, and what is the next limit? On one machine, the 76 nodes saturate 32 cores near 1,500/s.
