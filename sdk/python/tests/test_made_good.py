"""A call whose amount could not be worked out is still owed."""

from contextlib import nullcontext

import pytest

import intentledger as il

CARD = il.Intent("payment")


def no_quote():
    raise ConnectionError("the price list is down")


@pytest.mark.parametrize(
    ("failed", "made", "finishes"),
    [
        ({"purpose": "refund", "key": "a"}, {"purpose": "refund", "key": "b"}, False),
        ({"purpose": "refund", "key": "a"}, {"purpose": "refund", "key": "a"}, True),
        ({"purpose": "charge"}, {"purpose": "hold"}, False),
        ({"purpose": "charge"}, {"purpose": "charge"}, True),
    ],
)
def test_only_the_same_purpose_and_key_make_an_unquoted_call_good(ledger, task, hotel, failed, made, finishes):
    unquoted = il.protect(provider=hotel.provider, intent=CARD, amount=no_quote, **failed)(hotel.book)

    def work(attempt):
        if failed["purpose"] == "refund":
            attempt.perform(CARD, hotel.book, provider=hotel.provider, purpose="charge", amount=300)
        with pytest.raises(ConnectionError):
            unquoted()
        attempt.perform(CARD, hotel.book, provider=hotel.provider, amount=20, **made)

    with nullcontext() if finishes else pytest.raises(il.Unmet):
        ledger.run(task, "pay", work)
