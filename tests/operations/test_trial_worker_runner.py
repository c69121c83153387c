"""The distribution of trial jobs over stub workers."""

import asyncio
import pickle
from unittest.mock import Mock

from dejima.engine.interface import Step, TrialRequest
from dejima.engine.jobs import RunTrials
from dejima.server.workers.adapter_link import COLD_JOB_COUNT, LinkToWorker
from dejima.server.workers.job_runner import WorkerJobRunner
from dejima.server.workers.messages import JobResult


def create_database():
    database = Mock()
    database.run_job.return_value = "result of the peer"
    database.adapter.configure_mock(trial_connection_count=1, is_closed=False)
    database.adapter.get_problem.return_value = ""
    database.adapter.requests.may_be_copy.return_value = False
    database.adapter.store.sequences.logged_names = database.adapter.executor.claims.key_names = set()
    database.adapter.executor.claims.select_keys = set
    return database


def test_cold_worker_gets_one_job_at_a_time():
    database, results = create_database(), []

    async def run_pairs():
        jobs, link = (
            WorkerJobRunner(database, lambda _: None, results.append),
            LinkToWorker(Mock(), database.adapter),
        )
        jobs.add_link(link)
        for _ in range(COLD_JOB_COUNT + 1):
            for _ in range(2):
                jobs.start_job(RunTrials([TrialRequest([Step()])]), results.append)
            for job_id in list(link.running_jobs):
                link.handle_message(JobResult(job_id, pickle.dumps("result of the worker")))
        jobs.close()

    asyncio.run(run_pairs())

    assert (
        results
        == ["result of the peer", "result of the worker"] * COLD_JOB_COUNT + ["result of the worker"] * 2
    )


def test_job_that_two_workers_have_lost_runs_in_the_peer():
    database, receivers = create_database(), []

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
