"""Kills a Temporal worker after its booking, and has the retry choose another hotel at another provider.

It starts a Temporal dev server of its own, so `temporal` must be on PATH.

    make build && bin/intentledger dev --dir ledger-data &
    python -m examples.temporal.demo
"""

import asyncio
import os
import shutil
import subprocess
import sys

from temporalio.testing import WorkflowEnvironment

from examples.python.kill_and_retry import run_doomed_worker, trip, worker_command
from examples.temporal.workflow import Trip

WORKER = "examples.temporal.worker"


async def dev_server() -> WorkflowEnvironment:
    """On loopback, with no UI and no version check."""
    os.environ["TEMPORAL_VERSION_CHECK_DISABLED"] = "1"
    return await WorkflowEnvironment.start_local(
        dev_server_existing_path=shutil.which("temporal") or sys.exit("the Temporal CLI, temporal, is not on PATH"),
        dev_server_log_level="never",
        dev_server_extra_args=["--dynamic-config-value", "frontend.enableServerVersionCheck=false"],
    )


async def main() -> None:
    async with await dev_server() as temporal:
        address = temporal.client.service_client.config.target_host
        for mode in ("without", "with"):
            with trip(mode) as name:
                run = await temporal.client.start_workflow(Trip.run, name, id=name, task_queue=name)
                run_doomed_worker(WORKER, mode, address, name)
                with subprocess.Popen(worker_command(WORKER, "Station", mode, address, name)) as second:
                    try:
                        await asyncio.wait_for(run.result(), 60)
                    finally:
                        second.terminate()


if __name__ == "__main__":
    asyncio.run(main())
