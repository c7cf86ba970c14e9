"""A link's own rules, with its ticks and its node's messages given by hand."""

import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace

from intentledger import Fenced
from intentledger._core import link as links
from intentledger._core.cluster import Cluster, wrap
from intentledger._core.leases import renew_if_late
from intentledger._gen.intentledger.v1 import ledger_pb as pb

SILENT_TICKS = 16


@asynccontextmanager
async def asking(*requests):
    link = links.Link("node:1", SimpleNamespace(silence=0.3), lambda _: None)
    calls = [asyncio.create_task(link.exchange(*wrap(request))) for request in requests]
    await asyncio.sleep(0)
    try:
        yield link, calls, link._outgoing()
    finally:
        for call in calls:
            call.cancel()


def tick(link, times, *, is_last=False):
    for _ in range(times):
        link.tick(is_last=is_last)


def test_a_silent_link_gives_its_operations_back_and_keeps_its_connection():
    async def scenario():
        async with asking(pb.GetTaskRequest(task="trip")) as (link, (call,), outgoing):
            async with asyncio.timeout(None) as link._cut:
                sent = await anext(outgoing)
                tick(link, SILENT_TICKS)
                assert await call is None
                assert (await anext(outgoing)).abandon == [sent.ops[0].id]
                assert link.aside and link._cut.when() is None
                tick(link, int(links._ASIDE_FOR / links.TICK))
                assert link._cut.when() is not None
                link._cut.reschedule(None)

    asyncio.run(scenario())


def test_a_new_operation_ends_the_nodes_quiet_time():
    async def scenario():
        async with asking(pb.GetTaskRequest(task="trip")) as (link, _, outgoing):
            link._quiet = 1000
            tick(link, 2 * SILENT_TICKS)
            assert not link.aside
            assert (await anext(outgoing)).allows_quiet
            tick(link, SILENT_TICKS)
            assert link.aside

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
    refs, sizes = [pb.Attempt(task=str(i), step="s", epoch=1) for i in range(1500)], []

    async def do(request, _, **__):
        sizes.append(len(request.attempts))
        return pb.RenewResponse(fenced=[ref for ref in request.attempts if ref.task == "7"])

    async def scenario():
        cluster = Cluster(SimpleNamespace(addresses=[]))
        cluster.do = do
        return await asyncio.gather(*(renew_if_late(cluster, ref, 3600, -1e12) for ref in refs), return_exceptions=True)

    assert [i for i, end in enumerate(asyncio.run(scenario())) if isinstance(end, Fenced)] == [7]
    assert sorted(sizes) == [500, 1000]
