"""The distribution of trial jobs over stub workers."""

import asyncio
from unittest.mock import Mock

from dejima.engine.interface import Step, TrialRequest
from dejima.engine.jobs import RunTrials
from dejima.server.trial_worker import runner


def test_job_that_two_workers_have_lost_runs_in_the_peer(monkeypatch):
    database, receivers = Mock(), []
    database.run_job.return_value = "result of the peer"
    database.adapter.configure_mock(trial_connection_count=1, is_closed=False)
    database.adapter.get_problem.return_value = ""
    database.adapter.requests.may_be_copy.return_value = False

    def send_job(channel, job, _, on_result):
        receivers.append(channel)
        if len(receivers) > 2:
            return on_result("result of a third worker")
        channel.running_jobs[1] = job, on_result
        channel.closed.set()

    async def run_worker(_, channel):
        channel.is_ready = True
        await channel.closed.wait()

    async def run_job():
        result = asyncio.get_running_loop().create_future()
        jobs = runner.WorkerJobRunner(database, result.set_exception, worker_count=3)
        await asyncio.sleep(0)
        jobs.start_job(RunTrials([TrialRequest([Step()])]), result.set_result)
        try:
            return await asyncio.wait_for(result, 60)
        finally:
            jobs.close()

    monkeypatch.setattr(runner.ChannelToWorker, "send_job", send_job)
    monkeypatch.setattr(runner.WorkerJobRunner, "_run_worker", run_worker)

    assert (asyncio.run(run_job()), len(receivers)) == ("result of the peer", 2)
