# A gate under eight minutes

**Problem.** `.ci/run` took 15 minutes on 32 cores. It used eight test processes, and finished the model, installation and
lowest-version checks before the tests began.

**Measurement.** The tests add up to 7,200 s, of which `tests/operations` has 3,050, and the longest file takes 265 s. With 28 processes
and the old order they took 413 s, because long files started late.

**Choice.** Seven eighths of the cores run tests, longest files first. The other checks run beside them, five at a time on 32 cores, and the
model checker and mypy at the lowest priority. PostgreSQL 18 adds about 900 tests. It takes 468 s on an idle machine, and took 452 and 518 s beside other work.

**Not taken.** Scheduling single tests would lift the bound of the longest file, but many files share a cluster. It would gain little: the cores are
99% busy for five minutes, so a shorter gate needs less CPU time.

**Cost.** Tests of real processes now run on a saturated machine, so they must wait for conditions and never for a duration.
