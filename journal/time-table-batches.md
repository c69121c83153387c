# Where the time goes with batched claims and compiled plans

## Question

`production` at full size collapsed at 1,500 writes/s ([time-table-b4dd146.md](time-table-b4dd146.md)). With the deferral repaired,
batches at the owner of a range, compiled plans and digests in the database: does it sustain 3,000/s, what limits it next, and how long
do the first start and a comparison take? One machine cannot tell: the data has 84 GB, and 76 nodes saturate 32 cores far below that rate.
