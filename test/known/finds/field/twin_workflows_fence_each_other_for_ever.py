"""Temporal: one event starts two workflows, a second apart and under different ids. Both run the same `as_step`
activity for the same order. It sends a mail, and then works for 8 s. The retry policy's longest pause is 2 s, and
nothing fails.
Right: one mail, and both workflows end within 90 s, at least one of them with the result. The control starts the
second when the first has ended. It needs the Temporal CLI: `temporal` on PATH, or `micromamba` to fetch it."""

import asyncio
import contextlib
import logging
import shutil
import subprocess
import sys
from datetime import timedelta
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from field import CONTROL, Cluster, il, main, need, ports
from intentledger.temporal import as_step
from temporalio import activity, workflow
from temporalio.client import Client
from temporalio.common import RetryPolicy
from temporalio.worker import UnsandboxedWorkflowRunner, Worker


def temporal_cli(folder):
    if not shutil.which("temporal"):
        install = ["micromamba", "create", "-y", "-q", "-p", folder, "-c", "conda-forge", "temporalio-cli=1.7.0"]
        subprocess.run(install, check=True)
    return shutil.which("temporal") or folder / "bin/temporal"


logging.getLogger("temporalio").setLevel(logging.CRITICAL)
mails, tries = {}, []


@workflow.defn
class Order:
    @workflow.run
    async def run(self, order: str) -> str:
        policy = RetryPolicy(maximum_interval=timedelta(seconds=2))
        return await workflow.execute_activity(
            "serve", order, start_to_close_timeout=timedelta(minutes=1), retry_policy=policy
        )


async def connect(cluster):
    program, port = temporal_cli(cluster.folder / "temporal"), ports(3)
    options = (
        f"--ip 127.0.0.1 --port {port} --http-port {port + 1} --metrics-port {port + 2} --log-level never --headless"
    )
    quiet = "--dynamic-config-value frontend.enableServerVersionCheck=false"
    cluster.spawn([program, "server", "start-dev", *options.split(), *quiet.split()], stdout=subprocess.DEVNULL)
    for _ in range(120):
        with contextlib.suppress(Exception):
            client = await Client.connect(f"127.0.0.1:{port}")
            await client.count_workflows()
            return client
        await asyncio.sleep(0.5)
    need(False, "Temporal's dev server did not start")


async def play(cluster):
    client, ledger = await connect(cluster), il.AsyncLedger()
    post = il.Provider("post", check=il.checks.lookup(lambda claim: mails.get(claim.token)), late_call_bound=60)
    await ledger.set_provider(post)
    await ledger.serve(post)

    @il.protect(provider=post, intent=il.Intent("mail"))
    async def send(grant) -> str:
        return mails.setdefault(grant.token, "sent")

    @activity.defn
    @as_step(ledger, task=lambda order: order, step="serve")
    async def serve(order: str) -> str:
        tries.append(activity.info().workflow_id)
        receipt = await send()
        await asyncio.sleep(8)  # A model at work.
        return receipt

    async with Worker(
        client, task_queue="q", workflows=[Order], activities=[serve], workflow_runner=UnsandboxedWorkflowRunner()
    ):
        first = await client.start_workflow(Order.run, "order-1", id="event-1", task_queue="q")
        await (asyncio.wait_for(first.result(), 60) if CONTROL else asyncio.sleep(1))
        second = await client.start_workflow(Order.run, "order-1", id="event-2", task_queue="q")
        done, running = await asyncio.wait([asyncio.ensure_future(h.result()) for h in (first, second)], timeout=90)
    print(
        f"{len(done)} of 2 workflows ended; tries: {tries.count('event-1')} and {tries.count('event-2')}; "
        f"mails: {len(mails)}"
    )
    if running:
        return f"after 90 s and {len(tries)} tries of 8 s of work, {len(running)} of the two workflows still run"
    if len(mails) != 1 or all(end.exception() for end in done):
        return f"{len(mails)} mails were sent, and the workflows ended as {done}"


def scenario():
    with Cluster() as cluster:
        return asyncio.run(play(cluster))


main(scenario)
