"""Each of 100 travellers pays a share of one hall, with cancel_on_loss. The provider ends the hall, and all are
refunded. A step books another. Every share must be listed as UNPAID, at the latest once the listed ones have been
paid.

The control has 64 travellers."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain

HALL = plain.intent("lodging")
TRAVELLERS = 64 if plain.CONTROL else 100


def pay(api, name, slots):
    step = api.begin("trip", name)
    for slot in slots:
        api.make(step, slot, 10, "CHARGE", needs=[{"intent": HALL}], cancel_on_loss=True)
    api.must("Finish", attempt=step)


def book(api, name):
    step = api.begin("trip", name)
    hall = api.make(step, HALL, 10 * TRAVELLERS)
    api.must("Finish", attempt=step)
    return hall


def scenario(api):
    hall = book(api, "book")
    pay(api, "pay", [plain.intent("payment", f"traveller-{n}") for n in range(TRAVELLERS)])
    api.must("Report", token=hall, outcome="REPORT_ENDED")
    for _ in range(TRAVELLERS):
        api.settle(api.chore(), "CANCELLED")
    book(api, "book-again")
    for n in range(3):
        time.sleep(3)
        pay(api, f"pay-{n}", [claim["intent"] for claim in api.must("GetTask", task="trip").get("open", ())])
    shares, listed = len(api.standing("trip")) - 1, api.listed("trip")
    return shares < TRAVELLERS and not listed, f"{shares} of {TRAVELLERS} shares are paid; listed: {listed}"


plain.main(scenario)
