"""K903: a paid room of 310 is swapped for one of 300. Before that step charges anew, a chat refunds 13 as goodwill.

Right: the refund is more than the fall, and the charge is granted 287. In the control the refund comes before the swap."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL, encoded, gist, intent, main

ROOM, CARD = intent("lodging"), intent("payment")


def scenario(api):
    def goodwill():
        api.make(chat := api.begin("trip", "chat"), CARD, 13, "REFUND", {"key": "case-1"})
        api.must("Finish", attempt=chat)

    book, needs = api.begin("trip", "book"), [{"intent": ROOM}]
    api.make(book, ROOM, 310, request=encoded("Ritz"))
    api.make(book, CARD, 310, "CHARGE", needs=needs)
    api.must("Finish", attempt=book)
    if CONTROL:
        goodwill()
    api.make(api.begin("trip", "change"), ROOM, 300, request=encoded("Inn"), if_differs="IF_DIFFERS_SWAP")
    api.settle(api.chore(), "CANCELLED")
    if not CONTROL:
        goodwill()
    retry, anew = api.begin("trip", "change"), dict(needs=needs, if_differs="IF_DIFFERS_REPLACE", claim_id="anew")
    api.claim(retry, ROOM, 300, request=encoded("Inn"), if_differs="IF_DIFFERS_SWAP")
    if gist(answer := api.claim(retry, CARD, 300, "CHARGE", **anew)) == "UNRESOLVED":
        api.settle(api.chore(), "CANCELLED", covers_amendments=True)
        answer = api.claim(retry, CARD, 300, "CHARGE", **anew)
    amount = answer.get("claim", {}).get("amount")
    return amount != "287", f"the new charge is {answer.get('message', amount)}"


main(scenario)
