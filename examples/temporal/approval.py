"""Kills a Temporal worker after its booking. The retry chooses another hotel, and pauses before it pays.

It starts a Temporal dev server of its own, so `temporal` must be on PATH.

    make build && bin/intentledger dev --dir ledger-data &
    python -m examples.temporal.approval
"""

import asyncio
import os

from examples.python.approved_trip import show
from examples.temporal.demo import dev_server


async def main() -> None:
    async with await dev_server() as temporal:
        os.environ["TEMPORAL_ADDRESS"] = temporal.client.service_client.config.target_host
        await asyncio.to_thread(show, "examples.temporal.approval_worker")


if __name__ == "__main__":
    asyncio.run(main())
