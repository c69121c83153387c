# The load generator gave up on its own backlog

**Symptom.** After an overload, the verification reported writes that "never got a final outcome". `production` with 4 apps, 2 dispatchers and
8 fleets at 3,000/s for 20 s, on 8 cores, left 35,708 operations open.

**Cause.** The generator stopped 60 s after the load. Of those operations, 35,137 were for its fixed pools of SQL connections. The other 571 were
HTTP operations, and a booking stays open until its lookup, which may use those pools. No finished operation had spent over 23 s at a peer, but
some had waited 74 s for a connection. 340 operations per second were still ending.

**Fix.** The 60 s count from the last progress. A write is still a violation if its peer takes over 60 s after the load and after the write left the
pool. An audited load keeps the fixed limit. An 8 s run of the same load then drained for 84 s and verified.

An audited load later failed in the same way, with 64 writes that finished open rides and were 0.3 s old. Its fixed limit now covers only its arrivals.

**Alternative.** Dropping requests that wait longer than the timeout for a connection would shed load for the peer, and change the workload.

**What remains.** The backlog exists because slow bookings hold all connections for seconds, which is the peer's defect.
