"""A link's own rules, with its ticks and its node's messages given by hand."""

import asyncio
import math
import time
from contextlib import asynccontextmanager
from types import SimpleNamespace

from intentledger._core import link as links
from intentledger._core.leases import Lease, Renewer
from intentledger._gen.intentledger.v1 import ledger_pb as pb
from intentledger._gen.intentledger.v1 import stream_pb as wire

SILENT_TICKS = 16


@asynccontextmanager
async def asking(*requests):
    link = links.Link("node:1", SimpleNamespace(silence=0.3), lambda: None, lambda _: None)
    calls = [asyncio.create_task(link.exchange(r, None, len(r.to_binary()), math.inf)) for r in requests]
    await asyncio.sleep(0)
    try:
        yield link, calls, link._outgoing()
    finally:
        for call in calls:
            call.cancel()


def tick(link, times, *, is_last=False):
    for _ in range(times):
        link.look(time.monotonic() + link.silent + links.TICK, links.TICK, is_last=is_last)


def test_a_silent_link_gives_its_operations_back_and_keeps_its_connection():
    async def scenario():
        async with asking(pb.GetTaskRequest(task="trip")) as (link, (call,), outgoing):
            async with asyncio.timeout(None) as link._cut:
                sent = await anext(outgoing)
                tick(link, SILENT_TICKS)
                assert await call == (None, None)
                assert (await anext(outgoing)).abandon == [sent.ops[0].id]
                assert not link.in_use and link._cut.when() is None
                tick(link, int(links._ASIDE_FOR / links.TICK))
                assert link._cut.when() is not None
                link._cut.reschedule(None)

    asyncio.run(scenario())


def test_a_new_operation_ends_the_nodes_quiet_time():
    async def scenario():
        async with asking(pb.GetTaskRequest(task="trip")) as (link, _, outgoing):
            link._heed(wire.ExchangeResponse(quiet_ms=1_000_000))
            tick(link, 2 * SILENT_TICKS)
            assert link.in_use
            assert (await anext(outgoing)).allows_quiet
            another = asyncio.create_task(link.exchange(pb.GetTaskRequest(task="trip"), None, 0, math.inf))
            await asyncio.sleep(0)
            tick(link, SILENT_TICKS)
            assert not link.in_use and await another == (None, None)

    asyncio.run(scenario())


def test_large_operations_take_turns_and_small_ones_pass_them(monkeypatch):
    monkeypatch.setattr(links, "_LARGE_HELD_FOR", 0)
    large = pb.FinishRequest(attempt=pb.Attempt(task="trip"), result=bytes(1 << 20))

    async def scenario():
        async with asking(*[large] * 5, pb.GetTaskRequest(task="trip")) as (link, _, outgoing):
            sent = [op.id for _ in range(2) for op in (await anext(outgoing)).ops]
            assert sent == [6, 1, 2]
            assert not link._queue
            tick(link, 1)
            assert [op.id for op in (await anext(outgoing)).ops] == [3]

    asyncio.run(scenario())


def test_late_attempts_share_renewals_and_only_the_fenced_one_is_told_so():
    refs, sizes, lost = [pb.Attempt(task=str(i), step="s", epoch=1) for i in range(1500)], [], []

    class Node:
        async def exchange(self, request, *_):
            sizes.append(len(request.attempts))
            return pb.RenewResponse(fenced=[ref for ref in request.attempts if ref.task == "7"]), 0

    async def scenario():
        node = Node()
        renewer = Renewer(SimpleNamespace(links=lambda: [node], pick=lambda *_: node))
        for ref in refs:
            renewer.add(Lease(ref, 3600, -1e12, lambda _, ref=ref: lost.append(ref.task)))
        while sum(sizes) < len(refs):
            await asyncio.sleep(0)

    asyncio.run(scenario())
    assert (lost, sorted(sizes)) == (["7"], [500, 1000])
