# Where the time goes with workers that evaluate attempts

## Question

`production` at full size committed 1,866 of 3,000 writes/s ([time-table-batches.md](time-table-batches.md)), with a dispatcher's main thread at 92%.
Since then, workers can evaluate attempts, claims use all workers, commits wait less for their order, and a hub limits its neighbors. Is 3,000/s sustained,
what do the workers gain by themselves, and what is the next limit? On one machine, the 76 nodes saturate 32 cores long before any main thread.
