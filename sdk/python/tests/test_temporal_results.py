"""A worker's payload codec sees an activity's result before the ledger does."""

import asyncio
import dataclasses
import functools
import multiprocessing
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from datetime import timedelta

import pytest
from temporalio import activity, workflow
from temporalio.api.common.v1 import Payload
from temporalio.client import Client, WorkflowFailureError
from temporalio.common import RetryPolicy
from temporalio.converter import DataConverter, PayloadCodec
from temporalio.worker import SharedStateManager, UnsandboxedWorkflowRunner, Worker

import intentledger as il
from examples.temporal.demo import dev_server
from intentledger.temporal import as_step

PASSPORT = "P-4821-7733"


class Scrambler(PayloadCodec):
    async def encode(self, payloads):
        return [Payload(metadata={"encoding": b"reversed"}, data=p.SerializeToString()[::-1]) for p in payloads]

    async def decode(self, payloads):
        return [Payload.FromString(payload.data[::-1]) for payload in payloads]


@workflow.defn
class Twice:
    @workflow.run
    async def run(self, trip: str) -> list:
        options = {"start_to_close_timeout": timedelta(seconds=30), "retry_policy": RetryPolicy(maximum_attempts=1)}
        return [await workflow.execute_activity("check_in", trip, **options) for _ in ("made", "stored")]


async def run_twice(task, check_in, **options):
    async with await dev_server() as temporal:
        converter = dataclasses.replace(DataConverter.default, payload_codec=Scrambler())
        client = Client(**temporal.client.config() | {"data_converter": converter})
        options |= {"workflows": [Twice], "workflow_runner": UnsandboxedWorkflowRunner(), "activities": [check_in]}
        async with Worker(client, task_queue=task, max_concurrent_activities=1, **options):
            return await client.execute_workflow(Twice.run, task, id=task, task_queue=task)


@pytest.mark.parametrize("is_async", [False, True])
def test_the_ledger_stores_only_what_the_codec_gives(ledger, task, is_async):
    runs = []

    def check_in(trip: str) -> dict:
        runs.append(trip)
        return {"passport": PASSPORT}

    async def acheck_in(trip: str) -> dict:
        return check_in(trip)

    async def main():
        async with il.AsyncLedger() as client:
            step = as_step(client if is_async else ledger, task=task, step="check in")
            defined = activity.defn(name="check_in")(step(acheck_in if is_async else check_in))
            return await run_twice(task, defined, activity_executor=ThreadPoolExecutor(1))

    assert asyncio.run(main()) == [{"passport": PASSPORT}] * 2 and runs == [task]
    stored = ledger.run(task, "check in", pytest.fail)
    assert PASSPORT not in repr(stored) and PASSPORT[::-1] in repr(stored)


@activity.defn
@as_step(il.Ledger(), task=lambda trip: trip, step="check in")
def check_in(trip: str) -> str:
    return PASSPORT


def test_a_step_in_another_process_than_its_codec_is_refused(task):
    spawning = multiprocessing.get_context("spawn")
    with spawning.Manager() as manager, ProcessPoolExecutor(1, spawning) as pool:
        shared = SharedStateManager.create_from_multiprocessing(manager)
        with pytest.raises(WorkflowFailureError) as failure:
            asyncio.run(run_twice(task, check_in, activity_executor=pool, shared_state_manager=shared))
    assert "ThreadPoolExecutor" in failure.value.cause.cause.message


def test_a_pending_result_says_so_through_a_codec(ledger, task):
    @activity.defn(name="check_in")
    @as_step(ledger, task=task, step="check in")
    def check_in(trip: str):
        return [il.Pending("debit-1")]

    results = asyncio.run(run_twice(task, check_in, activity_executor=ThreadPoolExecutor(1)))
    assert results == [[{"pending": "debit-1"}]] * 2


def test_a_wrapped_tool_needs_the_steps_input(ledger, hotel):
    @il.protect(provider=hotel.provider, intent=il.Intent("lodging"), name="book")
    def book(grant, trip: str, name: str): ...

    logged = functools.wraps(book)(lambda trip, name: book(trip, name))
    with pytest.raises(TypeError, match="step_input"):
        as_step(ledger, task=lambda trip: trip, step="book")(logged)
    as_step(ledger, task=lambda trip: trip, step="book", step_input=lambda name: name)(logged)
