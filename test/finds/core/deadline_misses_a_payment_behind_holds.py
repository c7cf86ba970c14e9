"""A group trip must have a payment by a deadline, or be cancelled. It has paid, and each of 32 travellers also has a
hold for extras. The deadline is met, and a step that requires a payment may finish.

The control has 31 holds."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain


def scenario(api):
    payment = plain.intent("payment")
    step = api.begin("trip", "book")
    api.make(step, plain.intent("lodging"), 9000)
    for n in range(31 if plain.CONTROL else 32):
        api.make(step, plain.intent("payment", f"extras-{n}"), 50, "HOLD")
    api.make(step, plain.intent("payment", "rooms"), 9000, "CHARGE")
    finish = plain.gist(api.ask("Finish", attempt=step, requires=[payment]))
    api.must("SetTask", task="trip", deadline={"requires": [payment], "within_ms": 1000, "otherwise": "OVERDUE_CANCEL"})
    chore = api.chore(25)
    closure = api.must("Review/DescribeTask", task="trip").get("closure")
    return (
        finish != "ok" or closure,
        f"Finish was {finish}; closed: {closure and closure['note']}; chore: {chore and chore['kind']}",
    )


plain.main(scenario)
