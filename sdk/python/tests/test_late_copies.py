"""A request may reach the ledger again, long after its caller has had an answer."""

import asyncio
import copy

import pytest

import intentledger as il
from intentledger._core.cluster import Cluster
from intentledger._gen.intentledger.v1 import ledger_pb as pb


@pytest.mark.parametrize("names_its_base", [True, False])
def test_the_late_copy_of_a_refused_replacement_cancels_nothing(ledger, task, hotel, monkeypatch, names_its_base):
    room, send, claims = il.Intent("lodging"), Cluster.do, []

    async def recording(cluster, request, *rest, **options):
        if isinstance(request, pb.ClaimRequest) and request.budget:
            claims.append((cluster, copy.deepcopy(request), asyncio.get_running_loop()))
        return await send(cluster, request, *rest, **options)

    monkeypatch.setattr(Cluster, "do", recording)
    with ledger.begin(task, "book") as attempt:
        old = attempt.perform(room, hotel.book, provider=hotel.provider, request="a room")
    how = {"replaces": old} if names_its_base else {"if_differs": "replace"}
    with ledger.begin(task, "change") as attempt:
        with pytest.raises(il.NotFound):
            attempt.perform(
                room, hotel.book, provider=hotel.provider, budget="trip", amount=100, request="a room", **how
            )
        ledger.set_task(task, budgets={"trip": 100})
        cluster, late, loop = claims[0]
        with pytest.raises(il.Conflict):
            asyncio.run_coroutine_threadsafe(send(cluster, late, pb.ClaimResponse), loop).result()
    assert hotel.standing() == ["a room"]


def test_a_step_does_not_finish_if_its_required_room_goes_while_the_finish_is_on_its_way(
    ledger, task, hotel, monkeypatch
):
    room, send = il.Intent("lodging"), Cluster.do
    token = ledger.run(
        task, "book", lambda a: a.perform(room, hotel.book, provider=hotel.provider, request="a room").token
    )

    async def overtaken(cluster, request, *rest, **options):
        if isinstance(request, pb.FinishRequest) and request.attempt.step == "confirm":
            await asyncio.to_thread(ledger.run, task, "call-off", lambda a: a.cancel(token).state)
        return await send(cluster, request, *rest, **options)

    monkeypatch.setattr(Cluster, "do", overtaken)
    with pytest.raises(il.Unmet):
        ledger.run(task, "confirm", lambda _: "confirmed", requires=[room])


def test_the_late_copy_of_an_amount_does_not_undo_the_next(ledger, task, hotel, monkeypatch):
    send, marks = Cluster.do, []

    async def recording(cluster, request, *rest, **options):
        if isinstance(request, pb.MarkRequest) and request.amount:
            marks.append((cluster, copy.deepcopy(request), asyncio.get_running_loop()))
        return await send(cluster, request, *rest, **options)

    def call(grant):
        grant.charged = 100
        grant.charged = 250
        hotel.book(grant)
        cluster, late, loop = marks[0]
        asyncio.run_coroutine_threadsafe(send(cluster, late, pb.MarkResponse), loop).exception()
        raise TimeoutError

    monkeypatch.setattr(Cluster, "do", recording)
    ledger.run(
        task, "book", lambda a: a.perform(il.Intent("lodging"), call, provider=hotel.provider, request="a room").token
    )
    assert ledger.standing(task).totals["lodging"] == 250
