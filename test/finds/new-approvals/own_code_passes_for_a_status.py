#!/usr/bin/env python3
"""A tool at a lookup provider checks a model's arguments, and raises before it reads its token or sends anything. The
error names an area code of 512, or says that a limit check "failed: 503" euros, or is Pydantic's for broken JSON.

Right: the retry books. In the control the numbers are 612 and 603, and the JSON only lacks a field."""

from kit import CONTROL, il, in_each, main, outcome, worker


def refuse(trip):
    from pydantic import create_model

    if trip == "json":
        create_model("Passenger", name=(str, ...)).model_validate_json("{}" if CONTROL else "{'name': 'Ann'}")
    hundreds = 6 if CONTROL else 5
    raise ValueError(
        f"no airport has area_code={hundreds}12" if trip == "code" else f"limit check failed: {hundreds}03 euros"
    )


def scenario(rig, trip):
    def run(send):
        def work(attempt):
            terms = {"provider": "air", "request": {"trip": trip}, "purpose": "book", "amount": 200}
            return attempt.perform(il.Intent("booking"), send, **terms).receipt

        return outcome(ledger.run, trip, "book", work, patience=12)

    with worker.connect() as ledger:
        run(lambda _: refuse(trip))
        last = run(worker.send)
    if not rig.shop.standing(trip, "book"):
        return f"nothing was sent, {len(rig.listed(trip))} claims are listed, and the retry is {last!r:.20}"


main(in_each(("code", "limit", "json"), scenario))
