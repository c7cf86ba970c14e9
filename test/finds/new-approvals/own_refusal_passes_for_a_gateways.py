#!/usr/bin/env python3
"""A tool at a lookup provider raises its own error before it reads its token or sends anything. The error names a fare of
503, or the Gateway Inn. The retry picks another.

Right: the retry books. In the control the fare is 603, and the hotel is the Harbour Inn."""

from kit import CONTROL, il, in_each, main, outcome, worker

REFUSALS = {
    "fare": f"a fare of {603 if CONTROL else 503} is over the policy's limit",
    "name": f"the {'Harbour' if CONTROL else 'Gateway'} Inn is not on the firm's list",
}


def scenario(rig, trip):
    def refuse(_):
        raise ValueError(REFUSALS[trip])

    def run(send):
        options = {"provider": "air", "request": {"trip": trip}, "purpose": "book", "amount": 200}
        work = lambda attempt: attempt.perform(il.Intent("booking"), send, **options).receipt  # noqa: E731
        return outcome(ledger.run, trip, "book", work, patience=12)

    with worker.connect() as ledger:
        run(refuse)
        last = run(worker.send)
    if not rig.shop.standing(trip, "book"):
        return f"nothing was sent, {len(rig.listed(trip))} claims are listed, and the retry is {last!r:.60}"


main(in_each(REFUSALS, scenario))
