"""A room of 300 is paid by a charge that needs it. A step amends the room for the same nights, and the hotel answers
"pending", with no price. Its webhook then confirms the amendment at 450. A base has gone once it is AMENDED to
another amount.

Right: the charge of 300 is unfounded, or something else is listed, and the booking step is not simply `done`. With
--control the hotel gives the 450 at once, in the answer to the call."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import CONTROL, check, main, new_id, report, room, standing, why


def story(cluster, api, task):
    stay = room("ann", first=3, end=6)
    base = api.book(api.begin(task, "hotel").attempt, stay, amount=300, finish=True)
    api.book(
        api.begin(task, "pay").attempt, room("ann", kind="payment"), amount=300, needs=[dict(token=base)], finish=True
    )
    upgrade = api.begin(task, "upgrade").attempt
    token = api.grant(upgrade, stay, amount=300, follows=dict(token=base, how="SUCCESSION_AMEND"))
    api.call(
        "Commit",
        attempt=upgrade,
        token=token,
        receipt=b"a suite",
        **(dict(amount=450) if CONTROL else dict(pending=True)),
    )
    if not CONTROL:
        report(api, token, "CONFIRMED", amount=450)
    totals = {c.intent.kind: c.amount for c in standing(api, task)}
    check(totals == dict(lodging=450, payment=300), f"what stands: {totals}")
    listed = [c.intent.kind for c in api.call("GetTask", task=task).open]
    finish = why(api.answer("Finish", attempt=upgrade)) or "finishes"
    retry = why(api.answer("Begin", task=task, step="hotel", attempt_id=new_id())) or "done"
    return (
        bool(listed) and retry != "done",
        f"what stands: {totals}; listed: {listed}; the amending step: {finish}; the booking step: {retry}",
    )


main(story)
