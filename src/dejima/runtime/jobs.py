"""Runs each database job in a lane of the connection that it uses."""

from collections.abc import Callable
from functools import partial
from typing import Any

from dejima.engine.jobs import Job, ListFinalTables, StagingJob, Sync, TrialJob
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.runtime.lanes import LanePool


class JobRunner:
    def __init__(self, database: ManagedDatabase, on_failure: Callable[[Exception], None]) -> None:
        self._database = database
        self._on_failure = on_failure
        self._apply_lane, self._staging_lane = LanePool(1), LanePool(1)
        if connection_count := database.adapter.trial_connection_count:
            self._trial_lanes, self._sync_lane = LanePool(connection_count), self._apply_lane
        else:
            self._trial_lanes, self._sync_lane = self._apply_lane, LanePool(1)

    def start_job(self, job: Job, on_result: Callable[[Any], None]) -> None:
        """`on_result` runs in the lane, and within this call if the job does not have to wait."""
        if isinstance(job, TrialJob):
            lanes = self._staging_lane if type(job) is ListFinalTables else self._trial_lanes  # No SQL.
        elif isinstance(job, StagingJob):
            lanes = self._staging_lane
        else:
            lanes = self._sync_lane if isinstance(job, Sync) else self._apply_lane
        lanes.submit_call(partial(self._run_call, partial(self._database.run_job, job), on_result))

    def start_call(self, call: Callable[[], object], on_result: Callable[[Any], None]) -> None:
        """Like `start_job`, for any call that uses a trial connection."""
        self._trial_lanes.submit_call(partial(self._run_call, call, on_result))

    def close(self) -> None:
        for lanes in {self._trial_lanes, self._apply_lane, self._sync_lane, self._staging_lane}:
            lanes.close()

    def _run_call(self, call: Callable[[], object], on_result: Callable[[Any], None]) -> None:
        try:
            on_result(call())
        except Exception as error:
            self._on_failure(error)
