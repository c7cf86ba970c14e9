"""A room's charge has a refund of 20, and a step cancels it. A later turn holds, and captures the room's price, in three cases:

yen     both calls are in yen, so the capture needs `net`
refund  the turn then refunds 300
tight   the hold is 290, which is enough for the 280

Right: the turn passes just if its calls can be made. In the control the charge had no refund."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL, gist
from story import FOR_ROOMS, PAY, ROOM, main, token


def try_case(t, case):
    t.own_provider()
    t.step("room", ROOM, 300)
    charge = t.step("pay", PAY, 300, "CHARGE", needs=FOR_ROOMS)
    if not CONTROL:
        t.step("goodwill", PAY, 20, "REFUND", key="noise")
    t.begin("drop the card")
    t.cancel(charge)
    t.finish()
    t.begin("pay anew")
    held, price, currency = dict(yen=(60000, 45000, "jpy"), refund=(600, 300, "usd"), tight=(290, 300, "usd"))[case]
    calls = [
        t.wish(PAY, held, "HOLD", currency=currency),
        t.wish(PAY, price, "CAPTURE", needs=FOR_ROOMS, currency=currency),
    ]
    calls += [t.wish(PAY, 300, "REFUND", key="all")] * (case == "refund")
    passes, told = t.act("CheckTurn", calls=[dict(claim=call) for call in calls]).get("passes", False), []
    for call in calls:
        told.append(gist(answer := t.act("Claim", **call)))
        if answer.get("granted"):
            t.commit(token(answer))
    return passes, told


def scenario(t):
    seen = {case: try_case(t.beside(case), case) for case in ("yen", "refund", "tight")}
    return any(passes != (set(told) == {"granted"}) for passes, told in seen.values()), seen


main(scenario)
