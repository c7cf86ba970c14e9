"""On a card of 500, a turn books 300 and adds 300. It must not pass and then be made in part. Nor must one that books in
two currencies on one budget (`--currency`), that swaps a room and captures the hold which needs its token (`--capture`),
or that swaps a room and adds to the charge which is cancelled with it (`--on-loss`).

In the control 500 is the task's budget."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist, state
from story import FLIGHT, FOR_ROOMS, PAY, ROOM, main, token


def scenario(t):
    t.of_task("SetTask", budgets=dict(card=500))
    if "--currency" in sys.argv:
        wishes = (
            t.wish(ROOM, 100, budget="card"),
            t.wish(FLIGHT, 100, budget="card", currency="usd" if CONTROL else "eur"),
        )
    elif "--capture" in sys.argv:
        room = t.step("hotel", ROOM, 300)
        t.step("pay", PAY, 300, "HOLD", needs=FOR_ROOMS if CONTROL else [{"token": room}])
        wishes = t.wish(ROOM, 250, differs="SWAP"), t.wish(PAY, 250, "CAPTURE")
    elif "--on-loss" in sys.argv:
        t.step("hotel", ROOM, 300)
        t.step("pay", PAY, 300, "CHARGE", needs=FOR_ROOMS, cancel_on_loss=not CONTROL)
        wishes = t.wish(ROOM, 450, differs="SWAP"), t.wish(PAY, 150, "ADD", key="rest", needs=FOR_ROOMS)
    else:
        limit = dict(budget="card") if CONTROL else dict(accounts=t.account(500))
        wishes = t.wish(ROOM, 300, **limit), t.wish(ROOM, 300, "ADD", key="suite")
    t.begin("chat")
    opened = t.act("OpenTurn", request_id="turn", calls=[dict(id=str(n), claim=wish) for n, wish in enumerate(wishes)])
    if not opened.get("passes"):
        return False, f"the turn was {[verdict['message'].split(':')[0] for verdict in opened['verdicts']]}"
    told = []
    for n, wish in enumerate(wishes):
        told.append(gist(answer := t.act("Claim", **wish, turn=dict(turn=opened["turn"], call=str(n)))))
        if answer.get("granted"):
            t.commit(token(answer))
        while any(state(claim) == "CANCELLING" for claim in t.of_task("GetTask").get("open", ())):
            t.work("CANCEL", "CANCELLED")
    return set(told) != {"granted"}, f"the turn passed, and its calls were {told}; listed: {t.listed()}"


main(scenario)
