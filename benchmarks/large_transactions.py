"""CPU time and peak resident memory of one undivided large trial in the SQLite engine.

Usage: python -m benchmarks.large_transactions
"""

import gc
import resource
import time
from contextlib import closing
from itertools import product
from multiprocessing import Process
from tempfile import TemporaryDirectory

from benchmarks.members import apply_trial, open_member, select_numbers
from dejima.engine.interface import Step
from dejima.model.transactions import Statement
from dejima.runtime.memory import GC_THRESHOLDS


def build_step(kind, row_count):
    if kind == "statement":
        return Step(statements=[Statement("UPDATE ride SET fare = fare + 1")])
    return Step(incoming=[("g", [("t", (n,), (n, 2 * n), (n, 2 * n + 1)) for n in range(row_count)])])


def measure_transaction(kind, row_count):
    gc.set_threshold(*GC_THRESHOLDS)
    rows = select_numbers(row_count, "n, 2 * n, 1000 + n % 5000, 'completed'")
    columns = "id INTEGER PRIMARY KEY, fare INTEGER, rider INTEGER, status TEXT"
    schema, view = f"CREATE TABLE ride ({columns}); INSERT INTO ride {rows}", "SELECT id, fare AS v FROM ride"
    with (
        TemporaryDirectory() as directory,
        closing(open_member(f"sqlite:///{directory}/m.db", schema, view)) as database,
    ):
        step = build_step(kind, row_count)
        start = time.process_time()
        trial = database.run_trial([step])
        middle = time.process_time()
        apply_trial(database, trial, position=1)
        end = time.process_time()
    assert len(trial.steps[0].changes["g"]) == row_count
    peak_megabytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024
    print(
        f"{kind:10}{row_count:8} rows: trial {middle - start:5.2f} s, apply {end - middle:5.2f} s, "
        f"peak {peak_megabytes} MiB, {len(trial.locks)} locks"
    )


if __name__ == "__main__":
    for arguments in product(("statement", "incoming"), (100_000, 1_000_000)):
        process = Process(target=measure_transaction, args=arguments)
        process.start()
        process.join()
