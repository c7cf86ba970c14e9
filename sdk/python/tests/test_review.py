import asyncio
import gc

import pytest
from conftest import eventually

import intentledger as il

ROOM = il.Intent("lodging")


def test_the_history_has_every_event_in_order_over_several_pages(ledger, task, hotel):
    async def decide_much():
        async with il.AsyncLedger() as client, await client.begin(task, "more") as attempt:
            await asyncio.gather(*(attempt.decide(str(i), i) for i in range(1001)))
            return await client.history(task)

    assert ledger.history(task) == []
    token = ledger.run(task, "plan", lambda a: a.perform(ROOM, hotel.book, provider=hotel.provider, request=1).token)
    events = asyncio.run(decide_much())
    assert [(e.kind, e.payload) for e in events[:4]] == [
        ("began", None),
        ("granted", 1),
        ("moved", "a room"),
        ("ended", token),
    ]
    assert events[2].claim.state == "committed"
    assert sorted(e.payload for e in events if e.kind == "decided") == list(range(1001))


def test_a_close_cancels_the_effects_and_the_first_one_stands(ledger, task, hotel):
    ledger.run(task, "plan", lambda a: a.perform(ROOM, hotel.book, provider=hotel.provider, request="a room").token)
    with pytest.raises(il.Invalid, match="note"):
        ledger.close_task(task, cancel=True)
    for _ in range(2):
        ledger.close_task(task, cancel=True, note="the trip is off")
    eventually(lambda: hotel.standing() == [])
    with pytest.raises(il.Conflict):
        ledger.close_task(task)
    with pytest.raises(il.TaskClosed):
        ledger.begin(task, "another")


@pytest.mark.parametrize("bad", [{"task": 1}, {"task": ""}, {"task": "t", "retention": -1}])
def test_bad_input(ledger, bad):
    with pytest.raises(il.Invalid):
        ledger.close_task(**bad)


def test_closing_tasks_keeps_no_memory(ledger, task):
    def objects_after(numbers):
        for number in numbers:
            ledger.history(f"{task}-{number}")
            ledger.close_task(f"{task}-{number}")
        gc.collect()
        return len(gc.get_objects())

    warm = objects_after(range(50))
    assert objects_after(range(50, 550)) - warm < 1000
