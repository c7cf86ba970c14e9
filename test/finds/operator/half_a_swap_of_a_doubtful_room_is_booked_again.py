"""O607. O506 again. A room's call is under way at the backup. It commits, and a later step's swap books another. The statement has both.
After the room's step has adopted it, the swap's retry must not be granted a third. --control: the room commits before the backup."""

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
    for replaces in "", old:  # The second is the manual's remedy.
        lines = [
            "token,id,purpose,amount,currency,task,step,kind,request,replaces",
            f"{old},H-1,book,300,usd,trip,hotel,lodging,single,",
            f"{new},H-2,book,400,usd,trip,upgrade,lodging,suite,{replaces}",
        ]
        cluster.reconcile("hotel", lines, "--since", since, "--apply")
    cluster.release()
    if not CONTROL:
        attempt = cluster.begin("trip", "hotel")
        cluster.call("Ledger/Resolve", {"attempt": attempt, "token": old, "resolution": "RESOLUTION_ADOPT"})
        cluster.call("Ledger/Finish", {"attempt": attempt})
    try:
        if cluster.claim(cluster.begin("trip", "upgrade"), **SWAP).get("granted"):
            return f"the retry is granted a room beside H-2, and the task lists {cluster.listed('trip')}"
    except Refused as refusal:
        print(refusal)


main(story)
