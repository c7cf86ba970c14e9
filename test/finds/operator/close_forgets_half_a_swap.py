"""O603. The cluster is lost between a swap's booking and its cancellation. The new room's line is refused, which lists the old room
as DISPUTED. A deadline then cancels the unpaid trip, or with --by-hand an operator does. The new room still stands at the hotel,
so the task must stay listed. --control: nothing closes the trip."""

import sys
import time

from lib.moves import CONTROL, Cluster, b64, main, stamp, terms

SWAP = {"amount": 400, "request": b64("suite"), "terms": terms("book"), "ifDiffers": "IF_DIFFERS_KEEP_OR_SWAP"}
BY_HAND = "--by-hand" in sys.argv


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    old = cluster.step("trip", "hotel", "H-1", "book", 300, request=b64("single"))
    cluster.back_up()
    since = stamp()
    token = cluster.claim(cluster.begin("trip", "upgrade"), **SWAP)["claim"]["token"]
    cluster = cluster.lose_and_restore()
    lines = [
        "token,id,purpose,amount,currency,task,step,kind,request",
        f"{token},H-2,book,400,usd,trip,upgrade,lodging,suite",
    ]
    cluster.reconcile("hotel", lines, "--since", since, "--apply")
    cluster.release()
    if BY_HAND and not CONTROL:
        cluster.call("Review/CloseTask", {"task": "trip", "cancel": True, "note": "the traveller is ill"})
    elif not CONTROL:
        cluster.must_pay("trip", 2)
    end = time.monotonic() + 15
    while time.monotonic() < end:
        for chore in cluster.call("Ledger/PollChores", {"provider": "hotel", "waitMs": 3000}).get("chores", []):
            finding = {"task": "trip", "token": old, "choreId": chore["id"], "outcome": "OUTCOME_CANCELLED"}
            cluster.call("Ledger/Settle", {"findings": [finding]})
    if not cluster.listed("trip"):
        return f"H-2 stands at the hotel for 400, and the task lists nothing: {cluster.closure('trip')}"


main(story)
