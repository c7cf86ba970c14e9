"""A room of 300 is charged, and 80 is refunded. A turn cancels the charge, charges Ann 200 and Bob 100, and refunds 30 to Bob.

Right: the turn passes, since the 80 comes only off Ann's charge. The control makes the same calls with no turn."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL, intent
from story import FOR_ROOMS, PAY, ROOM, main, token


def scenario(t):
    t.own_provider()
    t.step("book", ROOM, 300)
    charge = t.step("pay", PAY, 300, "CHARGE", needs=FOR_ROOMS)
    t.step("goodwill", PAY, 80, "REFUND", key="noise")
    t.begin("split")
    if CONTROL:
        t.cancel(charge)
    ann, bob = intent("payment", "ann"), intent("payment", "bob")
    wishes = [t.wish(*share, "CHARGE", needs=FOR_ROOMS) for share in ((ann, 200), (bob, 100))]
    wishes.append(t.wish(bob, 30, "REFUND", key="late"))
    if CONTROL:
        for wish in wishes:
            t.commit(token(t.due(t.act("Claim", **wish), "granted")))
        return t.money()[0] != 190, f"paid: {t.money()[0]}"
    answer = t.act("CheckTurn", calls=[dict(cancel=charge), *(dict(claim=wish) for wish in wishes)])
    refusals = [verdict["message"] for verdict in answer["verdicts"] if "message" in verdict]
    return refusals, f"refusals: {refusals}"


main(scenario)
