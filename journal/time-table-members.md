# Where the time goes with 1,049 members

## Question

One machine starts the alliance of `--fleets 1000 --apps 32 --dispatchers 16` on SQLite and commits a tariff change, but has neither the memory for
1,049 PostgreSQL members nor the cores for their load. Does `production` sustain 10,000 writes/s there, how does its p99 compare with that of the
73 members at 3,000/s on the same machines, and what is the first limit? At about 30 ms of CPU time per write, that takes some 500 cores.
