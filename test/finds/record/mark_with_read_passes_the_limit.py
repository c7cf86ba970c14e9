"""A Mark that raises an unread claim from 100 to 900 passes a budget and an account of 300, if it also has `read`. The API says that `read` is then ignored.

The control leaves `read` out."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain

ROOM = dict(kind="lodging", subject="ann", span={"from": 1, "to": 3})


def scenario(api):
    api.must("Review/SetAccount", name="card", limit=300, currency="usd")
    api.must("SetTask", task="trip", budgets={"card": 300})
    attempt = api.begin("trip", "book")
    token = api.claim(attempt, ROOM, 100, budget="card", accounts=["card"], start_unread="START_UNREAD_ALWAYS")[
        "claim"
    ]["token"]
    answer = api.ask("Mark", attempt=attempt, token=token, amount=900, seq=1, read=not plain.CONTROL)
    used = api.used("card")
    return (
        used > 300,
        f"before any call could leave, the rise was {answer.get('message', 'allowed')}; the account has {used} of 300",
    )


plain.main(scenario)
