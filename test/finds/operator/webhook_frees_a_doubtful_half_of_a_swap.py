"""O616. O604 again, if the old room was under way at the backup, and is from before the statement. The new room's line is refused.
The hotel then reports that the old room has ended. The swap's retry must not be granted. --control: no report."""

from lib.moves import CONTROL, Cluster, Refused, b64, main, stamp, terms

SWAP = {"amount": 400, "request": b64("suite"), "terms": terms("book"), "ifDiffers": "IF_DIFFERS_KEEP_OR_SWAP"}


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    attempt = cluster.begin("trip", "hotel")
    old = cluster.claim(attempt, request=b64("single"), terms=terms("book"))["claim"]["token"]
    since = stamp()
    cluster.back_up()
    cluster.call("Ledger/Commit", {"attempt": attempt, "token": old, "receipt": b64('"H-1"'), "finish": True})
    new = cluster.claim(cluster.begin("trip", "upgrade"), **SWAP)["claim"]["token"]
    cluster = cluster.lose_and_restore()
    lines = [
        "token,id,purpose,amount,currency,task,step,kind,request",
        f"{new},H-2,book,400,usd,trip,upgrade,lodging,suite",
    ]
    cluster.reconcile("hotel", lines, "--since", since, "--apply")
    cluster.release()
    if not CONTROL:
        cluster.call("Ledger/Report", {"token": old, "outcome": "REPORT_ENDED"})
    try:
        if cluster.claim(cluster.begin("trip", "upgrade"), **SWAP).get("granted"):
            return f"the retry is granted a room beside H-2, and the task lists {cluster.listed('trip')}"
    except Refused as refusal:
        print(refusal)


main(story)
