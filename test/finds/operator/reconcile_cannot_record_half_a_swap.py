"""O506. After the backup, a step swaps a room: it books the new one, and the cluster is lost before the old one is cancelled.
The statement has every column that the manual asks for. `reconcile --apply` must record the new room, so that the step's
retry is not granted a third. --control: the old room had been cancelled too."""

from lib.moves import CONTROL, Cluster, Refused, b64, main, stamp, terms

SWAP = {"amount": 400, "request": b64("suite"), "terms": terms("book"), "ifDiffers": "IF_DIFFERS_KEEP_OR_SWAP"}


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.step("trip", "hotel", "H-1", "book", 300, request=b64("single"))
    cluster.back_up()
    since = stamp()
    token = cluster.claim(cluster.begin("trip", "upgrade"), **SWAP)["claim"]["token"]
    cluster = cluster.lose_and_restore()
    lines = [
        "token,id,purpose,of,amount,currency,task,step,kind,request",
        f"{token},H-2,book,,400,usd,trip,upgrade,lodging,suite",
        *[",C-1,cancel,H-1,300,usd,,,,"] * CONTROL,
    ]
    cluster.reconcile("hotel", lines, "--since", since, "--apply")
    cluster.release()
    try:
        if cluster.claim(cluster.begin("trip", "upgrade"), **SWAP).get("granted"):
            return "the new room's line is refused in every run, and the retry is granted that room again"
    except Refused as refusal:
        print(refusal)


main(story)
