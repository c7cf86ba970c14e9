"""Support captures a hold of 300 at the bank, and refunds 80. The refund's event comes first. It must be remembered,
or be UNRESOLVED so that the bank sends it again. Then 220 is paid.

In the control the events come in order."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain


def scenario(api):
    step = api.begin("trip", "pay")
    hold = api.make(step, plain.intent("payment"), 300, "HOLD")
    api.must("Finish", attempt=step)
    events, answers = [("CAPTURE", "cp_1", 300), ("REFUND", "re_1", 80)][:: 1 if plain.CONTROL else -1], []
    while events and len(answers) < 5:
        purpose, key, amount = event = events.pop(0)
        terms = {"purpose": "PURPOSE_" + purpose, "key": key}
        answers.append(
            plain.gist(api.ask("Report", token=hold, outcome="REPORT_CONFIRMED", amount=amount, terms=terms))
        )
        if answers[-1] == "UNRESOLVED":
            events.append(event)
    paid, listed = api.paid("trip"), api.listed("trip")
    return (
        paid != 220 and not listed,
        f"the events were {answers}; the ledger has {paid} and the bank 220; listed: {listed}",
    )


plain.main(scenario)
