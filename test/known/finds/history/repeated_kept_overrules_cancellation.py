"""A charge needs a room, which its hotel ends. A person accepts the unfounded charge, with a manual KEPT. Later a
step cancels the charge, and a worker takes that chore. A late copy of the person's Settle then arrives: "Any request
may arrive twice, late or out of order. A repeat changes nothing that is stored." The bank refunds the charge, and
the worker says CANCELLED.

Right: the charge is COMPENSATED, and the step is told so. With --control there is no second copy."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import CONTROL, answer, check, chore, main, report, room, standing, why


def story(cluster, api, task):
    api.call("SetTask", task=task, budgets={"card": 1000})
    booking = api.begin(task, "book").attempt
    stay = api.book(booking, room("ann"))
    charge = api.book(
        booking, room("ann", kind="payment"), amount=300, budget="card", needs=[dict(token=stay)], finish=True
    )
    report(api, stay, "ENDED")

    def accept():
        return api.settle(task, charge, "KEPT")

    check(not accept().unfounded, "the charge was not accepted")
    refund = api.begin(task, "refund").attempt

    def ask():
        return api.answer("Resolve", attempt=refund, token=charge, resolution="CANCEL")

    check(why(ask()) == "UNRESOLVED", "the cancellation did not begin")
    handed = chore(api, "CANCEL", charge)
    if not CONTROL:
        accept()
    state, told, read = answer(api, handed, "CANCELLED").state, ask(), api.call("GetTask", task=task)
    return state == "COMPENSATED" and not why(told), (
        f"the bank has refunded the charge; the ledger says {state}, with {read.budgets[0].spent} spent, "
        f"{len(standing(api, task))} standing "
        f"and {len(read.open)} listed; the step is told {why(told) or told.claim.state}"
    )


main(story)
