#!/usr/bin/env python3
"""Trips with approvals under a real Temporal server, while its workers are killed and paused. `temporal` must be on PATH."""

import asyncio
import os
import random
import shutil
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

from desk import FOLDER, PAYMENT, ROOM, Failed, Worker, books, die, il, main, need, paid, ports, protect, sell, spawn  # isort: skip

from intentledger.temporal import Pause, approval_for, as_step, is_pause
from temporalio import activity, workflow
from temporalio import worker as workers
from temporalio.client import Client
from temporalio.common import RetryPolicy
from temporalio.exceptions import ActivityError

TRIPS, luck = 120, random.SystemRandom()


def send(grant, what, token=None):
    time.sleep(4 if luck.random() < 0.01 and token is None else 0)
    receipt = sell(grant, what, token)
    if luck.random() < 0.015:
        die()
    if luck.random() < 0.05:
        raise TimeoutError("the reply was lost")
    return receipt


@protect(intent=PAYMENT, purpose="hold", amount=1000)
def hold(grant):
    return send(grant, "card")


@protect(intent=ROOM, purpose="book", amount=lambda price: price, if_differs="keep_or_swap")
def book(grant, price):
    return send(grant, f"hotel-{price}")


@protect(intent=PAYMENT, purpose="capture", needs=[ROOM], amount=il.total, releases_rest=True)
def capture(grant):
    return send(grant, "card")


def activities():
    ledger, aledger = il.Ledger(), il.AsyncLedger()

    @activity.defn
    @as_step(ledger, task=lambda trip: trip, step="book")
    def arrange(trip: str) -> str:
        hold()
        return book(luck.choice([300, 350, 450]))

    @activity.defn
    @as_step(ledger, task=lambda trip: trip, step="change")
    def change(trip: str) -> str:
        return book(luck.choice([800, 900]))

    @activity.defn
    @as_step(ledger, task=lambda trip: trip, step="pay", approval=lambda approval: approval, requires=[PAYMENT])
    def settle(trip: str, approval: str | None) -> str:
        if approval is None:
            raise Pause("May I capture?", ledger.standing(trip).totals["lodging"])
        return capture()

    @activity.defn
    @as_step(aledger, task=lambda trip: trip, step=lambda chat: chat)
    @protect(intent=PAYMENT, purpose="refund", key="return-1", amount=80)
    async def refund(grant, trip: str, chat: str) -> str:
        return send(grant, "card", await grant.read_token())

    return [arrange, change, settle, refund]


@workflow.defn(sandboxed=False)
class Trip:
    @workflow.run
    async def run(self, trip: str, changes: bool) -> int:
        def do(name, *args):
            retry = RetryPolicy(maximum_interval=timedelta(seconds=1), maximum_attempts=40)
            return workflow.execute_activity(
                name,
                args=[trip, *args],
                task_queue="steps",
                start_to_close_timeout=timedelta(seconds=3),
                retry_policy=retry,
            )

        await do("arrange")
        approval = approved = None
        while True:
            try:
                await do("settle", approval)
                break
            except ActivityError as error:
                if is_pause(error):
                    approval, approved = approval_for(error), error.cause.details[0]
                    if changes:
                        changes = not await do("change")
                elif getattr(error.cause, "type", "") == "Stale":
                    approval = None
                else:
                    raise
        await asyncio.gather(do("refund", "chat-1"), do("refund", "chat-2"))
        return approved


async def connect(address):
    for _ in range(100):
        try:
            return await Client.connect(address)
        except RuntimeError:
            await asyncio.sleep(0.3)
    raise RuntimeError("Temporal did not start")


async def work(address):
    os.dup2(os.open(FOLDER / "log", os.O_WRONLY | os.O_APPEND), 2)
    os.dup2(2, 1)
    client = await connect(address)
    await workers.Worker(
        client,
        task_queue="steps",
        activities=activities(),
        activity_executor=ThreadPoolExecutor(6),
        max_concurrent_activities=6,
    ).run()


async def trips(address):
    client, reader, counts = await connect(address), il.AsyncLedger(), Counter()

    async def one(n):
        await asyncio.sleep(2 + n * 0.3)
        task = f"trip-{n}"
        approved = await client.execute_workflow(Trip.run, args=[task, n % 2 == 1], id=task, task_queue="trips")
        rooms = [amount for _, purpose, amount in books(task) if purpose == "book"]
        on_record = sum(entry.paid for entry in await reader.entries(task) if entry.kind == "payment")
        loose = [claim.loose_ends for claim in (await reader.get_task(task)).open]
        if not (is_right := rooms == [approved] and paid(task) == approved - 80 == on_record and not loose):
            print(task, approved, books(task), on_record, loose)
        counts["right" if is_right else "wrong"] += 1

    async with workers.Worker(client, task_queue="trips", workflows=[Trip]):
        await asyncio.gather(*map(one, range(TRIPS)))
    return counts


def case():
    need(shutil.which("temporal"), "temporal is not on PATH")
    port = ports()
    spawn(
        "temporal",
        "server",
        "start-dev",
        "--headless",
        "--ip",
        "127.0.0.1",
        "--port",
        port,
        "--http-port",
        port + 1,
        "--metrics-port",
        port + 2,
        "--log-level",
        "never",
        "--dynamic-config-value",
        "frontend.enableServerVersionCheck=false",
    )
    address, faults = f"127.0.0.1:{port}", Counter()
    driver = Worker(lambda: asyncio.run(trips(address)))
    fleet = [Worker(lambda: asyncio.run(work(address))) for _ in range(3)]
    frozen, since = None, time.monotonic()
    while not driver.answer.exists():
        time.sleep(0.2)
        for at, process in enumerate(fleet):
            if os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                need((got := process.result()).kind == "Killed", got.trace)
                fleet[at] = Worker(lambda: asyncio.run(work(address)))
                faults["killed"] += 1
        if time.monotonic() > since + 7:
            if frozen in fleet:
                os.kill(frozen.pid, signal.SIGCONT)
            frozen, since = luck.choice(fleet), time.monotonic()
            os.kill(frozen.pid, signal.SIGSTOP)
            faults["paused"] += 1
    counts = driver.result()
    need(not isinstance(counts, Failed), getattr(counts, "trace", ""))
    print(dict(counts + faults))
    return f"{counts['wrong']} trips went wrong" if counts["wrong"] else None


main(case, seconds=150)
