"""O604. U504 again. The new room of half a swap is refused, which lists the old room as DISPUTED and bars the swap's retry. The hotel's
webhook then says that the old room has ended. The retry must not be granted a room beside the forgotten one. --control: no webhook."""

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
    if not CONTROL:
        cluster.call("Ledger/Report", {"token": old, "outcome": "REPORT_ENDED"})
    try:
        cluster.book("trip", "upgrade", '"H-3"', **SWAP)
    except Refused as refusal:
        return print(refusal)
    return f"the retry books H-3 beside H-2, and the task lists {cluster.listed('trip')}"


main(story)
