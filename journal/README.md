# Journal

One file per design decision: the problem, each option with its numbers, and the wrong guesses. [bugs/](bugs) has one file per bug.

- [Claims that avoid absent members](absent-members.md)
- [Admission in overload](admission.md)
- [Quiescence and agreement from one checksum](agreement-without-digests.md)
- [Amendments and origins](amendments.md)
- [Workers that evaluate attempts](attempt-workers.md)
- [A booking without a deferral](booking-deferral.md)
- [What batching wasted at a busy origin](busy-origins.md)
- [The highest rates on one machine, and restarts with many keys](chain-rates.md)
- [One feed event per transaction](change-feed-cursors.md)
- [A gate under eight minutes](ci-time.md)
- [Locks of claims and of large transactions](claim-and-range-locks.md)
- [Verifying ordered claims, and loading one zone](claim-order-check.md)
- [Claims in all workers, and validation by key](claim-stripes.md)
- [Memory, descriptors and credentials of connections](client-resources.md)
- [One attempt for writes that arrive together](coalescing.md)
- [An independent check of the faster commit path](commit-path-check.md)
- [One Paxos instance per attempt, not one log per coordinator](commit-per-attempt.md)
- [Recovery mechanisms that caused the overload they reacted to](congestion.md)
- [The rate of a join](copy-rate.md)
- [One boundary around the databases](database-boundary.md)
- [Database work as jobs](database-jobs.md)
- [Datalog putbacks run as index nested loops over single-table lookups](datalog-evaluation.md)
- [Digests that the database computes](digests-in-the-database.md)
- [How soon a dispatcher's writes resume](dispatcher-restart.md)
- [Earlier figures](earlier-figures.md)
- [CPU time of trials and applies on SQLite](engine-cpu.md)
- [The rows of an evicted member](evicted-rows.md)
- [Evaluating expressions](expressions.md)
- [Refusing the writes of a hot row within a second](failure-latency.md)
- [An independent check of the promises, with power losses and partitions](fault-check-on-machines.md)
- [An independent fault check of attempt workers and suspension](fault-check-workers-and-suspension.md)
- [A hundred consumers of the change feed](feed-fan-out.md)
- [Frames, wake-ups and pauses per write](frames.md)
- [Migrations of frameworks under load](framework-migrations.md)
- [`gimlet` on 76 machines: HTTP workers, full size and 30 minutes](full-size.md)
- [What a hint says](hints.md)
- [Checking the promises from outside](history-checker.md)
- [HTTP workers and the cost of a write at its origin](http-workers.md)
- [Intermittent test failures](intermittent-failures.md)
- [Views over key joins](key-joins.md)
- [Putbacks and private data](key-updates.md)
- [Large transactions as commuting trials](large-transactions.md)
- [Leads](leads.md)
- [Round trips on one machine](link-delay.md)
- [Which syncs a commit pays for, and who waits for them](log-syncs.md)
- [Measurements on one machine](measurements.md)
- [The pause of a migration](migration-pause.md)
- [Model checking the protocol as built](model-checking.md)
- [The process layout of a busy peer](multi-core-layouts.md)
- [A MySQL back end with one writer connection](mysql-back-end.md)
- [An independent check of the MySQL back end, and of three protocol fixes](mysql-check.md)
- [Independent test of the MySQL port and of SQLite's timestamp formats](mysql-port-review.md)
- [A MySQL port on emulated sessions](mysql-port.md)
- [Native sessions on PostgreSQL](native-sessions.md)
- [An alliance written from the manual](new-user-alliance.md)
- [Notifications of a trial](notifications.md)
- [The one-machine figures against b4dd146](one-machine-figures.md)
- [Ordered claims in one trial](ordered-claims.md)
- [Which timestamp to propose](ordering-waits.md)
- [What a write costs at its origin](origin-costs.md)
- [Changes that bypass the guards](outside-changes.md)
- [The package layout](package-layout.md)
- [The type of an untyped parameter in a lock](parameter-types.md)
- [Showing what a write waits for](phase-tracing.md)
- [Pipelining without a dependency in the commit protocol](pipelining.md)
- [The join order of apply on PostgreSQL](postgresql-apply-plan.md)
- [Capturing row operations in PostgreSQL](postgresql-capture.md)
- [Sharing PostgreSQL round trips between steps](postgresql-interleaving.md)
- [The p99 of `gimlet` on PostgreSQL](postgresql-latency.md)
- [Round trips to PostgreSQL](postgresql-round-trips.md)
- [Letting PostgreSQL check the peer's inferences](postgresql-server-checks.md)
- [Throughput of PostgreSQL members](postgresql-throughput.md)
- [Power loss with preallocated and recycled log segments](power-loss.md)
- [Delegated updates are terms, not SQL](prediction-terms.md)
- [Many nodes on few cores](process-layout.md)
- [The production profile](production-profile.md)
- [Protocol levels](protocol-levels.md)
- [Proving putbacks](proving-putbacks.md)
- [Publishing alliance.toml](publishing.md)
- [The wait for the timestamp order](pushed-floors.md)
- [Batches at the owner of a contended range](range-batches.md)
- [Range locks](range-locks.md)
- [What stopped the batches of a hot zone](range-stalls.md)
- [A wider window for a hot zone, and why it was reverted](range-window.md)
- [An independent check of receipts](receipts-check.md)
- [Receipts](receipts.md)
- [A switch is an ordinary attempt](reconfiguration.md)
- [Hot rows after an outage](recovery-after-an-outage.md)
- [Rows that reference each other](reference-cycles.md)
- [The losses, wrong answers and leaks that remain](remaining-issues.md)
- [Repairing rows before a group starts](repair-before-start.md)
- [How a replay finds its rows](replay-addressing.md)
- [Reservations: `FOR UPDATE` across members](reservations.md)
- [Resident memory of an idle peer](resident-memory.md)
- [Positions after a resynchronization](resynchronized-positions.md)
- [Retention by age](retention.md)
- [Batches whose changes return to their origin](returned-changes.md)
- [Review of the restored checks](review-of-checks.md)
- [The pause of a rule change or a migration](rule-changes.md)
- [What the correctness fixes cost](safeguard-costs.md)
- [Scaling to 1,000 machines](scaling-machines.md)
- [What the simulator found](simulation-findings.md)
- [Timestamp agreement or one replicated log](single-log.md)
- [Slots by load, and what limits one dispatcher](slots-by-load.md)
- [A member that loses part of its CPU time](slow-members.md)
- [What makes an event-loop pass slow](slow-passes.md)
- [One SQL front end](sql-front-end.md)
- [The SQL port's path at a PostgreSQL member](sql-port-path.md)
- [Continuing a SQL connection without an event-loop pass](sql-port-scheduling.md)
- [The SQL port in worker processes](sql-workers.md)
- [SQLite checkpoints off the event loop](sqlite-checkpoints.md)
- [What other connections can do to a SQLite member](sqlite-direct-connections.md)
- [Interactive transactions on SQLite's only writer](sqlite-sessions.md)
- [Comparing timestamps and decimals on SQLite](sqlite-value-comparisons.md)
- [Standbys](standbys.md)
- [Standing consent](standing-consent.md)
- [Reusing the steps of an aborted range batch](step-cache.md)
- [One round trip per trial](step-plans.md)
- [Suspension and catch-up](suspension.md)
- [Where the time goes at b4dd146](time-table-b4dd146.md)
- [Where the time goes with batched claims and compiled plans](time-table-batches.md)
- [Where the time goes in release 0.2.0](time-table-final.md)
- [Where the time goes on 500 one-core machines](time-table-machines.md)
- [Where the time goes with 1,049 members](time-table-members.md)
- [Where the time goes after the cuts per write](time-table-tails.md)
- [Where the time goes with workers that evaluate attempts](time-table-workers.md)
- [Timelines](timelines.md)
- [One separator and offset per SQLite timestamp column](timestamp-formats.md)
- [Trials in worker processes](trial-worker.md)
- [Unmanaged tables and prepared transactions](unmanaged-tables.md)
- [Verifying copies while writes continue](verify-at-one-timestamp.md)
- [Views whose cost grew with the table](view-maintenance.md)
- [Who vouches for a starting peer](vouching.md)
- [A group of 1,032 members](wide-groups.md)
- [When a witness is ready](witness-readiness.md)
- [One pool of workers, and their connections to other nodes](worker-pool.md)
- [Checking workers before and after they were built](worker-verification.md)
- [What a write's CPU time consists of, and what could be removed](write-cpu.md)
- [Who was slow](write-timelines.md)
- [Writers of a shared table](writers.md)
