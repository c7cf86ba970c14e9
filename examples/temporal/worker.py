"""A Temporal worker: `python -m examples.temporal.worker HOTEL with|without TEMPORAL_ADDRESS QUEUE`."""

import asyncio
import sys
from concurrent.futures import ThreadPoolExecutor

from temporalio import activity
from temporalio.client import Client
from temporalio.worker import Worker

from examples.python import hotels
from examples.python.kill_and_retry import book_unprotected
from examples.temporal.workflow import Trip
from intentledger import Ledger
from intentledger.temporal import as_step

ledger = Ledger()


def ask_model(prompt: str) -> str:
    """A scripted model. Like a real one, it need not answer a retry as it did the first time."""
    return sys.argv[1]


@activity.defn(name="find_hotel")
@as_step(ledger, task=lambda trip: trip, step="hotel")
def find_hotel(trip: str) -> dict[str, str]:
    return hotels.book_hotel(ask_model(f"Which hotel suits {trip}?"), **hotels.STAY)


@activity.defn(name="find_hotel")
def find_hotel_unprotected(trip: str) -> dict[str, str]:
    return book_unprotected(ask_model(f"Which hotel suits {trip}?"), **hotels.STAY)


async def main(mode: str, address: str, queue: str) -> None:
    if mode == "with":
        for provider in hotels.PROVIDERS:
            ledger.set_provider(provider)
            ledger.serve(provider)
    await Worker(
        await Client.connect(address),
        task_queue=queue,
        workflows=[Trip],
        activities=[find_hotel if mode == "with" else find_hotel_unprotected],
        activity_executor=ThreadPoolExecutor(8),
        max_concurrent_activities=8,
        max_cached_workflows=0,  # So that the workflow does not wait for a worker that was killed.
    ).run()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[2:]))
