"""A turn holds a room of 300, captures that hold, and prices a charge from the room. The card has 400 left, so the turn
must pass. With --refund it books the room and refunds 50 of it, and the card has 280.

In the control the turn only books the room, for what it comes to."""

import sys

import kit

REFUND = "--refund" in sys.argv


def call(kind, purpose, amount=0, key="", **fields):
    terms = {"purpose": "PURPOSE_" + purpose, "currency": "usd", "key": key}
    claim = {"intent": kit.intent(kind), "provider": "inn", "amount": amount, "terms": terms, **fields}
    return {"id": purpose, "claim": claim, "unpriced": not amount}


def scenario(api):
    if kit.CONTROL:
        calls = [call("lodging", "BOOK", 250 if REFUND else 300)]
    elif REFUND:
        calls = [call("lodging", "BOOK", 300), call("lodging", "REFUND", 50, "voucher")]
    else:
        calls = [call("lodging", "HOLD", 300), call("lodging", "CAPTURE", 300)]
    card = kit.card(api, 280 if REFUND else 400)
    calls.append(call("payment", "CHARGE", needs=[{"intent": kit.intent("lodging")}], **card))
    opened = api.must("OpenTurn", attempt=api.begin("trip", "book"), request_id="first", calls=calls)
    return not opened.get("passes"), [verdict.get("message", "passes") for verdict in opened["verdicts"]]


kit.main(scenario)
