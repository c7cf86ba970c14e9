"""Limits and slots that many tasks share."""

import pickle

import pytest

import intentledger as il

STAY = il.nights("2030-05-03", "2030-05-06")


def test_trips_share_a_limit_and_a_travellers_nights(client, task, hotel):
    card, ann, bo = f"card-of-{task}", f"ann-of-{task}", f"bo-of-{task}"

    def book(trip, who, accounts):
        attempt = client.begin(f"{task}-{trip}", "book")
        terms = dict(provider=hotel.provider, amount=300, accounts=accounts, exclusive=True, finish=True)
        try:
            attempt.perform(il.Intent("lodging", who, STAY), hotel.book, request="a room", **terms)
        finally:
            attempt.release()

    client.set_account(card, limit=500, currency="usd", every="month", zone="Europe/Lisbon")
    book("porto", ann, card)
    with pytest.raises(il.Conflict) as taken:
        book("paris", ann, [])
    assert taken.value.holder == il.Holder(f"{task}-porto", STAY) and "tell the user" in taken.value.advice
    with pytest.raises(il.OverBudget) as over:
        book("paris", bo, [card])
    assert pickle.loads(pickle.dumps(over.value)).account.left == 200 and "this month is 200" in over.value.advice
    with pytest.raises(il.NotFound):
        book("paris", bo, "crad")
    with pytest.raises(il.Invalid):
        book("paris", bo, None)

    client.set_account(card, limit=600, currency="usd", every="month", zone="Europe/Lisbon")
    book("paris", bo, [card])
    assert client.get_account(card) == il.Account(card, 600, 600, "usd", "month", "Europe/Lisbon", False)
    assert client.get_account(card, 1e9).used == 0
    assert client.holders(il.Intent("lodging", bo)) == [(f"{task}-paris", STAY)]
