"""A room's charge has a refund of 20 and a flight's one of 10. A step cancels both, and finishes. Then, in three cases:

net     one charge for both is priced less what its dry run shows
swap    so is a capture, and a later charge swaps that sale
cancel  a hold is captured for the room and then the flight, a step cancels it, and another charges the room

Right: 470 is paid for both, and at most 280 for the room. In the control nothing is `net`, and the room is captured last."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL, intent
from story import FLIGHT, FOR_ROOMS, PAY, ROOM, main

FOR_FLIGHT = [{"intent": intent("flight")}]
BOTH = FOR_ROOMS + FOR_FLIGHT


def pay_both(t, purpose):
    shown = {} if CONTROL else t.claim(PAY, 0, purpose, dry={"needs_only": True}, needs=BOTH, net=True)
    t.make(PAY, 500 - int(shown.get("refunded", 0)), purpose, needs=BOTH, net=not CONTROL)


def try_case(t, case):
    t.own_provider()
    t.step("room", ROOM, 300)
    t.step("flight", FLIGHT, 200)
    parts, charges = [(300, FOR_ROOMS), (200, FOR_FLIGHT)], []
    for n, (price, needs) in enumerate(parts):
        slot = intent("payment", "", (n + 1, n + 2))
        charges.append(t.step(f"pay {n}", slot, price, "CHARGE", needs=needs))
        t.step(f"goodwill {n}", slot, 20 - 10 * n, "REFUND", key=str(n))
    t.begin("drop the card")
    for charge in charges:
        t.cancel(charge)
    t.finish()
    t.begin("pay anew")
    hold = case != "net" and t.make(PAY, 600, "HOLD")
    if case == "cancel":
        for price, needs in parts[:: -1 if CONTROL else 1]:
            t.make(PAY, price, "CAPTURE", key=str(price), needs=needs)
        t.finish()
        t.begin("drop that too")
        t.cancel(hold)
        t.finish()
        t.step("pay the room", PAY, 300, "CHARGE", needs=FOR_ROOMS)
    else:
        pay_both(t, "CAPTURE" if hold else "CHARGE")
        t.finish()
        if hold:
            t.step("another card", PAY, 500, "CHARGE", "REPLACE", needs=BOTH)
    return t.money()[0], t.listed()


def scenario(t):
    due = dict(net=470, swap=470, cancel=280)
    seen = {case: try_case(t.beside(case), case) for case in due}
    return any(paid > due[case] and not listed for case, (paid, listed) in seen.items()), seen


main(scenario)
