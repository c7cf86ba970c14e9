"""A payment is claimed at 300. The bank answers the call with "pending" and a provisional 350, and its webhook
confirms a final 300. The webhook comes first. "A pending answer that comes later only fills in a receipt or an
amount that is missing."

Right: 300 is recorded, in either order. With --control the answer comes before the webhook."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import CONTROL, main, report, room, standing


def story(cluster, api, task):
    api.call("SetTask", task=task, budgets={"card": 1000})
    attempt = api.begin(task, "pay").attempt
    token = api.grant(attempt, room("ann", kind="payment"), amount=300, budget="card")
    words = [
        lambda: report(api, token, "CONFIRMED", receipt=b"settled", amount=300),
        lambda: api.call("Commit", attempt=attempt, token=token, receipt=b"authorized", amount=350, pending=True),
    ]
    for word in words[::-1] if CONTROL else words:
        word()
    (paid,), spent = standing(api, task), api.call("GetTask", task=task).budgets[0].spent
    return (
        paid.amount == spent == 300,
        (
            f"the bank took 300; the ledger has {paid.amount} with {paid.receipt}, "
            f"{'pending' if paid.pending else 'final'}, and {spent} spent"
        ),
    )


main(story)
