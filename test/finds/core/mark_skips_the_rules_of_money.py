"""A tool claims a refund of 80 from 300, and before it reads its token marks the real amount, 500. That is more than
is paid, and must be CONFLICT. --capture marks 600 of a hold of 300. --mixed marks 30,200 for 30,000 yen and 200
euros.

The control puts the same amount in the claim."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain

PAYMENT = plain.intent("payment")


def scenario(api):
    step, more = api.begin("trip", "pay"), {"terms": {"key": "k"}}
    if "--mixed" in sys.argv:
        api.make(step, plain.intent("lodging", "tokyo"), 30_000, terms={"currency": "jpy"})
        api.make(step, plain.intent("lodging", "porto"), 200, terms={"currency": "eur"})
        purpose, claimed, real, more = "CHARGE", 0, 30_200, {"needs": [{"intent": plain.intent("lodging")}]}
    elif "--capture" in sys.argv:
        api.make(step, PAYMENT, 300, "HOLD")
        purpose, claimed, real = "CAPTURE", 80, 600
    else:
        api.make(step, PAYMENT, 300, "CHARGE")
        purpose, claimed, real = "REFUND", 80, 500
    answer = api.claim(
        step, PAYMENT, real if plain.CONTROL else claimed, purpose, start_unread="START_UNREAD_ALWAYS", **more
    )
    if answer.get("granted"):
        call = {"attempt": step, "token": answer["claim"]["token"]}
        answer = api.ask("Mark", **call, amount=real, seq=1)
    if "code" in answer:
        return False, answer["message"]
    before = api.paid("trip")
    api.must("Mark", **call, read=True)
    api.must("Commit", **call)
    return True, f"a {purpose} of {real} went; its entry is {api.paid('trip') - before}; listed: {api.listed('trip')}"


plain.main(scenario)
