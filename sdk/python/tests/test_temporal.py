import asyncio
import dataclasses
import json
import urllib.request
from datetime import timedelta

import pytest
from temporalio import activity, workflow
from temporalio.common import RetryPolicy
from temporalio.exceptions import ActivityError, ApplicationError
from temporalio.testing import ActivityEnvironment
from temporalio.worker import UnsandboxedWorkflowRunner, Worker

import intentledger as il
from examples.temporal.demo import dev_server
from intentledger.temporal import Pause, as_step, is_pause


@workflow.defn
class Approved:
    approvals = 0

    @workflow.signal
    def approve(self) -> None:
        self.approvals += 1

    @workflow.run
    async def run(self, trip: str) -> str:
        retries = RetryPolicy(initial_interval=timedelta(milliseconds=10), maximum_attempts=2)
        while True:
            seen = self.approvals
            try:
                return await workflow.execute_activity(
                    "plan", args=[trip, seen], start_to_close_timeout=timedelta(seconds=30), retry_policy=retries
                )
            except ActivityError as e:
                if not is_pause(e):
                    raise
            await workflow.wait_condition(lambda seen=seen: self.approvals > seen)


def test_a_pause_releases_the_step_and_the_next_round_outranks_earlier_tries(ledger, task, hotel):
    client, tries, paused = il.AsyncLedger(), [], asyncio.Event()

    @il.protect(provider=hotel.provider, intent=lambda kind: il.Intent(kind), if_differs="keep")
    async def book(grant, kind: str, name: str) -> str:
        return hotel.book(grant, name)

    @activity.defn
    @as_step(client, task=lambda trip: trip, step="plan", round=lambda approvals: approvals, lease=60)
    async def plan(trip: str, approvals: int) -> str:
        tries.append((approvals, activity.info().attempt))
        room = await book("lodging", f"hotel {len(tries)}")
        if len(tries) == 1:
            raise ConnectionError("the model is down")
        if not approvals:
            paused.set()
            raise Pause("may I book a flight too?")
        return f"{room}, {await book('flight', 'a flight')}"

    async def main():
        async with client, await dev_server() as temporal:
            options = {"workflows": [Approved], "activities": [plan], "workflow_runner": UnsandboxedWorkflowRunner()}
            async with Worker(temporal.client, task_queue=task, **options):
                run = await temporal.client.start_workflow(Approved.run, task, id=task, task_queue=task)
                await paused.wait()
                async with await client.begin(task, "plan", rank=2, patience=20):  # Well within the lease.
                    assert hotel.standing() == ["hotel 1"]
                await run.signal(Approved.approve)
                assert await run.result() == "hotel 1, a flight"

    asyncio.run(main())
    assert tries == [(0, 1), (0, 2), (1, 1)]
    assert hotel.standing() == ["a flight", "hotel 1"]


def test_a_later_try_takes_over_and_an_earlier_one_cannot(ledger, task):
    def tried(number):
        env = ActivityEnvironment()
        env.info = dataclasses.replace(env.info, attempt=number, start_to_close_timeout=timedelta(seconds=60))
        return env.run(plan, number)

    @as_step(ledger, task=task, step="plan")
    def plan(number):
        if number == 1:
            assert tried(3) == 3
        elif number == 3:
            with pytest.raises(il.Fenced):
                tried(2)
        return number

    with pytest.raises(il.Fenced):
        tried(1)
    assert tried(4) == 3


def test_a_closed_task_is_not_retried(cluster, ledger, task):
    url, body = f"http://{cluster[0]}/intentledger.v1.Review/CloseTask", json.dumps({"task": task}).encode()
    urllib.request.urlopen(urllib.request.Request(url, body, {"Content-Type": "application/json"})).close()
    with pytest.raises(ApplicationError) as failure:
        ActivityEnvironment().run(as_step(ledger, task=task, step="plan")(lambda: pytest.fail("it ran")))
    assert failure.value.non_retryable and isinstance(failure.value.__cause__, il.TaskClosed)
