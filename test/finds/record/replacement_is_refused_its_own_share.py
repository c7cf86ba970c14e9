"""A replacement keeps its share of an account, and is then refused a price within that share. The old room has gone by then.

The control has a task's budget of the same size in place of the account."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain

ROOM = dict(kind="lodging", subject="ann", span={"from": 1, "to": 3})


def scenario(api):
    api.must("Review/SetAccount", name="card", limit=300, currency="usd")
    api.must("SetTask", task="trip", budgets={"card": 300})
    limit = dict(budget="card") if plain.CONTROL else dict(accounts=["card"])
    first = api.begin("trip", "book")
    api.make(first, ROOM, 300, **limit)
    api.must("Finish", attempt=first)
    change = api.begin("trip", "change")

    def replace():
        return api.claim(
            change, ROOM, 200, if_differs="IF_DIFFERS_REPLACE", start_unread="START_UNREAD_ALWAYS", **limit
        )

    assert replace()["message"].startswith("UNRESOLVED")
    api.cancel_one()
    answer = api.ask("Mark", attempt=change, token=replace()["claim"]["token"], amount=250, seq=1)
    assert answer.get("message", "OVER_BUDGET").startswith("OVER_BUDGET"), answer
    return (
        "code" in answer,
        f"a limit of 300, the old room cancelled, no other claim, and a price of 250: {answer.get('message', 'allowed')}",
    )


plain.main(scenario)
