"""On a card of 500, a turn cancels a room of 300 and books other nights for 900. That can never fit, so the turn must
not pass, or the traveller is left with no room.

In the control 500 is the task's budget."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist, intent
from story import ROOM, main


def scenario(t):
    t.of_task("SetTask", budgets=dict(card=500))
    limit = dict(budget="card") if CONTROL else dict(accounts=t.account(500))
    room = t.step("hotel", ROOM, 300, **limit)
    t.begin("move")
    wish = t.wish(intent("lodging", "ann", (8, 11)), 900, **limit)
    opened = t.act("OpenTurn", request_id="turn", calls=[dict(id="0", cancel=room), dict(id="1", claim=wish)])
    if not opened.get("passes"):
        return False, f"the turn was {[verdict['message'].split(':')[0] for verdict in opened['verdicts']]}"
    t.resolve(room, "CANCEL", turn=dict(turn=opened["turn"], call="0"))
    t.work("CANCEL", "CANCELLED")
    t.due(t.resolve(room, "CANCEL", turn=dict(turn=opened["turn"], call="0")), "ok")
    time.sleep(2)
    told = gist(t.act("Claim", **wish, turn=dict(turn=opened["turn"], call="1")))
    t.act("Release")
    return told != "granted", f"the turn passed, the room is cancelled, and the new one is {told}; listed: {t.listed()}"


main(scenario)
