"""O607. O506 again. A room's call is under way at the backup. It commits, and a later step's swap books another. The statement has both.
After the room's step has adopted it, the swap's retry must not be granted a third. --control: the room commits before the backup.
With --no-remedy the operator does not add `replaces`."""

import sys

from lib.moves import CONTROL, Cluster, Refused, b64, main, stamp, terms

SWAP = {"amount": 400, "request": b64("suite"), "terms": terms("book"), "ifDiffers": "IF_DIFFERS_KEEP_OR_SWAP"}


def story(lab):
    cluster, since = Cluster(lab, "a").init().shop(), stamp()
    attempt = cluster.begin("trip", "hotel")
    old = cluster.claim(attempt, request=b64("single"), terms=terms("book"))["claim"]["token"]
    cluster.back_up()
    cluster.call("Ledger/Commit", {"attempt": attempt, "token": old, "receipt": b64('"H-1"'), "finish": True})
    if CONTROL:
        cluster.back_up()
    new = cluster.claim(cluster.begin("trip", "upgrade"), **SWAP)["claim"]["token"]
    cluster = cluster.lose_and_restore()
    for replaces in [""] + [old] * ("--no-remedy" not in sys.argv):  # The second is the manual's remedy.
        lines = [
            "token,id,purpose,amount,currency,task,step,kind,request,replaces",
            f"{old},H-1,book,300,usd,trip,hotel,lodging,single,",
            f"{new},H-2,book,400,usd,trip,upgrade,lodging,suite,{replaces}",
        ]
        cluster.reconcile("hotel", lines, "--since", since, "--apply")
    cluster.release()
    for chore in cluster.call("Ledger/PollChores", {"provider": "hotel", "waitMs": 6000}).get("chores", []):
        finding = {"task": "trip", "token": old, "choreId": chore["id"], "outcome": "OUTCOME_CANCELLED"}
        cluster.call("Ledger/Settle", {"findings": [finding]})
    if "CLAIM_STATE_FOUND" in [c["state"] for c in cluster.call("Ledger/GetTask", {"task": "trip"}).get("open", [])]:
        attempt = cluster.begin("trip", "hotel")
        cluster.call("Ledger/Resolve", {"attempt": attempt, "token": old, "resolution": "RESOLUTION_ADOPT"})
        cluster.call("Ledger/Finish", {"attempt": attempt})
    try:
        if cluster.claim(cluster.begin("trip", "upgrade"), **SWAP).get("granted"):
            return f"the retry is granted a room beside H-2, and the task lists {cluster.listed('trip')}"
    except Refused as refusal:
        print(refusal)


main(story)
