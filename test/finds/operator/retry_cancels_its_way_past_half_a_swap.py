"""U504. O506 again. The cluster is lost between a swap's booking and its cancellation, and the new room's line is refused, which
lists the old room as DISPUTED. The retry is refused its swap, so it cancels the old room and claims again. It must not be granted
a room beside the forgotten one. --control: the retry only asks for its swap again."""

import contextlib

from lib.moves import CONTROL, Cluster, Refused, b64, main, stamp, terms

SWAP = {"amount": 400, "request": b64("suite"), "terms": terms("book"), "ifDiffers": "IF_DIFFERS_KEEP_OR_SWAP"}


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
    attempt = cluster.begin("trip", "upgrade")

    def granted():
        try:
            return cluster.claim(attempt, **SWAP).get("granted")
        except Refused as refusal:
            print(refusal)

    if granted():
        return "the retry is granted its swap again"
    if not CONTROL:
        with contextlib.suppress(Refused):
            cluster.call("Ledger/Resolve", {"attempt": attempt, "token": old, "resolution": "RESOLUTION_CANCEL"})
    for chore in cluster.call("Ledger/PollChores", {"provider": "hotel", "waitMs": 6000}).get("chores", []):
        finding = {"task": "trip", "token": old, "choreId": chore["id"], "outcome": "OUTCOME_CANCELLED"}
        cluster.call("Ledger/Settle", {"findings": [finding]})
    if granted():
        return f"the retry is granted a room beside H-2, and the task lists {cluster.listed('trip')}"


main(story)
