"""A Temporal worker with an approval: `python -m examples.temporal.approval_worker HOTEL TRIP FILE`.

It works until the trip's workflow waits for a person, and then makes FILE. If FILE exists, it approves instead.
"""

import asyncio
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from temporalio import activity
from temporalio.client import Client
from temporalio.common import WorkflowIDConflictPolicy
from temporalio.worker import Worker

from examples.python import hotels
from examples.python.approved_trip import PROVIDERS, pay
from examples.temporal.approval_workflow import ApprovedTrip
from intentledger import Ledger
from intentledger.temporal import Pause, as_step

ledger = Ledger()


@activity.defn
@as_step(ledger, task=lambda trip: trip, step="hotel", approval=lambda approval: approval)
def book_and_pay(trip: str, approval: str | None) -> str:
    chosen = sys.argv[1]  # By a scripted model.
    booked = hotels.book_hotel(chosen, **hotels.STAY)["hotel"]
    if approval is None:
        raise Pause(f"Pay for the {booked}?")
    return pay(booked)


async def main(trip: str, waiting: Path) -> None:
    for provider in PROVIDERS:
        ledger.set_provider(provider)
        ledger.serve(provider)
    client = await Client.connect(os.environ["TEMPORAL_ADDRESS"])
    run = await client.start_workflow(
        ApprovedTrip.run, trip, id=trip, task_queue=trip, id_conflict_policy=WorkflowIDConflictPolicy.USE_EXISTING
    )
    async with Worker(
        client,
        task_queue=trip,
        workflows=[ApprovedTrip],
        activities=[book_and_pay],
        activity_executor=ThreadPoolExecutor(8),
        max_concurrent_activities=8,
        max_cached_workflows=0,  # So that the workflow does not wait for a worker that was killed.
    ):
        if waiting.exists():
            await run.signal(ApprovedTrip.approve)
            await run.result()
            return
        while not await run.query(ApprovedTrip.is_waiting):
            await asyncio.sleep(0.2)
        waiting.touch()


if __name__ == "__main__":
    asyncio.run(main(sys.argv[2], Path(sys.argv[3])))
