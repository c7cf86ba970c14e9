"""A finding by hand is on record when `settle` returns."""

import pytest

import intentledger as il

ROOM = il.Intent("lodging")


def test_another_fee_than_the_one_on_record_is_a_conflict(ledger, task, hotel):
    with ledger.begin(task, "trip") as attempt:
        room = attempt.perform(ROOM, hotel.book, provider=hotel.provider, request="a room").token
        attempt.finish(attempt.cancel(room).state)
    for fee in None, 0, 25, 25, None:
        ledger.settle(task, room, il.Finding("cancelled", amount=fee), "the invoice")
    for fee in 0, 40:
        with pytest.raises(il.Conflict, match="fee of 25"):
            ledger.settle(task, room, il.Finding("cancelled", amount=fee), "the invoice")


def test_kept_is_a_conflict_if_it_is_ignored_as_a_repeat(ledger, task, hotel, bank):
    book = il.protect(provider=hotel.provider, intent=ROOM, if_differs="swap", name="book")(hotel.book)
    with ledger.begin(task, "trip") as attempt:
        book("Harbour")
        charge = attempt.perform(
            il.Intent("payment"),
            lambda g: g.token,
            provider=bank.provider,
            needs=[ROOM],
            request="the bill",
            purpose="charge",
            currency="usd",
        ).token
        attempt.finish(None)
    ledger.run(task, "move", lambda _: book("Station"), leave_unfounded=True)
    for _ in range(2):
        ledger.settle(task, charge, il.Finding("kept"), "goodwill")
    ledger.run(task, "move again", lambda _: book("Quay"), leave_unfounded=True)
    with pytest.raises(il.Conflict, match="still listed"):
        ledger.settle(task, charge, il.Finding("kept"), "goodwill")
    ledger.settle(task, charge, il.Finding("kept"), "goodwill again")
    assert ledger.get_task(task).open == []
