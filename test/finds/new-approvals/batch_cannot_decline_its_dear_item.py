#!/usr/bin/env python3
"""A Python batch has claimed two seats of 200 in a budget of 500. Bob's turns out to cost 900, so `grant.charged`
raises OverBudget. The tool catches that, declines his seat, and books Ann's. The step has `allow_undone`.

Right: Ann's seat is booked. In the control the tool declines Bob's seat without naming its price."""

from kit import CONTROL, il, in_each, main, outcome, worker

TERMS = {"purpose": "book", "amount": 200, "currency": "usd", "budget": "travel"}
PRICES = {"ann": 200, "bob": 900}


def scenario(rig, provider):
    ledger = worker.connect()

    def fits(grant):
        if CONTROL and grant.request == "bob":
            return False
        try:
            grant.charged = PRICES[grant.request]
        except il.OverBudget:
            return False
        return True

    def send(grant):
        return worker.post("act", trip=provider, purpose="book", amount=PRICES[grant.request], token=grant.token)

    def book(grants):
        verdicts = [fits(grant) for grant in grants]
        return [send(grant) if ok else il.Declined("too dear") for grant, ok in zip(grants, verdicts, strict=True)]

    def arrange(attempt):
        seats = [il.Item(il.Intent("flight", who), request=who, **TERMS) for who in PRICES]
        return [type(end).__name__ for end in attempt.perform_all(seats, book, provider=provider)]

    ledger.set_task(provider, budgets={"travel": 500})
    ends = outcome(ledger.run, provider, "seats", arrange, allow_undone=True)
    if [seat["paid"] for seat in rig.shop.standing(provider, "book")] != [200]:
        return f"Ann has no seat, and the batch gives {ends!r:.80}"


main(in_each(("hotel", "bank"), scenario))
