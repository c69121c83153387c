"""Background writes for tests of operations that must not interrupt them."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from tests.support.clusters import wait_until


class OutcomeStatus(str):
    """The status of an outcome. Its repr adds the error, so a failed assertion shows the code and message."""

    def __new__(cls, outcome):
        status = super().__new__(cls, outcome["status"])
        status.error = outcome.get("error")
        return status

    def __repr__(self):
        return f"{super().__repr__()} {self.error}" if self.error else super().__repr__()


@contextmanager
def submit_continuously(cluster, origins, sql):
    """Submit `sql` in a loop at each of `origins`, from before the block until after it.

    Yields the list that collects the status of each outcome.
    """
    statuses, is_finished = [], threading.Event()

    def submit_repeatedly(origin):
        while not is_finished.wait(0.005):
            statuses.append(OutcomeStatus(cluster.submit_transaction(origin, sql)))

    def wait_for_outcomes():
        expected_count = len(statuses) + 2 * len(origins)
        wait_until(lambda: len(statuses) >= expected_count or any(writer.done() for writer in writers))

    with ThreadPoolExecutor(len(origins)) as pool:
        writers = [pool.submit(submit_repeatedly, origin) for origin in origins]
        try:
            wait_for_outcomes()
            yield statuses
            wait_for_outcomes()
        finally:
            is_finished.set()
        for writer in writers:
            writer.result()
