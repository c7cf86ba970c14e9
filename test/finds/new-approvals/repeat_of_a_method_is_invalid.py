#!/usr/bin/env python3
"""A protected method keeps its last answer in `self.last`. A step calls it twice with the same arguments.

Right: the repeat gets the first receipt, and the step finishes. In the control the method keeps nothing."""

from kit import CONTROL, ROOM, il, main, outcome, worker


class Hotels:
    def __init__(self):
        self.last = None

    def book(self, grant: il.Grant, hotel: str) -> dict:
        answer = worker.post("act", trip="trip", hotel=hotel, purpose="book", amount=300, token=grant.token)
        if not CONTROL:
            self.last = answer
        return answer


def scenario(rig):
    book = il.protect(intent=ROOM, provider="hotel", purpose="book", amount=300, name="book", currency="usd")(
        Hotels().book
    )
    end = outcome(worker.connect().run, "trip", "room", lambda _: [book("Inn"), book("Inn")])
    if isinstance(end, Exception):
        return f"an exact repeat is {end!r:.120}"


main(scenario)
