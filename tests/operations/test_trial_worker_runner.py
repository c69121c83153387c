"""The distribution of trial jobs over stub workers."""

import asyncio
from unittest.mock import Mock

from dejima.engine.interface import Step, TrialRequest
from dejima.engine.jobs import RunTrials
from dejima.server.workers.job_runner import WorkerJobRunner


def test_job_that_two_workers_have_lost_runs_in_the_peer():
    database, receivers = Mock(), []
    database.run_job.return_value = "result of the peer"
    database.adapter.configure_mock(trial_connection_count=1, is_closed=False)
    database.adapter.get_problem.return_value = ""
    database.adapter.requests.may_be_copy.return_value = False

    def create_failing_link(jobs):
        def send_job(job, _steps, on_result):
            receivers.append(link)
            link.running_jobs[1] = job, on_result
            jobs.remove_link(link)
            jobs.resubmit_jobs(link)

        link = Mock(adapter=database.adapter, running_jobs={}, send_job=send_job)
        return link

    async def run_job():
        result = asyncio.get_running_loop().create_future()
        jobs = WorkerJobRunner(database, lambda _: None, result.set_exception)
        for _ in range(3):
            jobs.add_link(create_failing_link(jobs))
        jobs.start_job(RunTrials([TrialRequest([Step()])]), result.set_result)
        try:
            return await asyncio.wait_for(result, 60)
        finally:
            jobs.close()

    assert (asyncio.run(run_job()), len(receivers)) == ("result of the peer", 2)
