"""O505. After the backup, 80 of a charge of 300 is refunded, and the charge is cancelled, which gives back 220. The first run
of `reconcile --apply` asks for the refund's key, and the second has it. The ledger must then have the refund and no fee,
so that the next charge for the room is 220. --control gives the key in the first run."""

from lib.moves import CONTROL, Cluster, main, stamp, terms

ROOM = [{"intent": {"kind": "lodging"}}]


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.step("trip", "hotel", "H-1", "book", 300)
    cluster.step("trip", "pay", "ch_1", "charge", 300, needs=ROOM)
    cluster.back_up()
    since = stamp()
    refund = cluster.step("trip", "goodwill", "re_1", "refund", 80, {"key": "case-7"})
    cluster = cluster.lose_and_restore()
    for key in [""] * (not CONTROL) + ["case-7"]:
        lines = [
            "token,id,purpose,of,key,amount,currency",
            f"{refund},re_1,refund,ch_1,{key},80,usd",
            ",re_2,cancel,ch_1,,220,usd",
        ]
        cluster.reconcile("bank", lines, "--since", since, "--apply")
    cluster.release()
    cluster.tool("task", "entries", "trip")
    grant = cluster.claim(cluster.begin("trip", "other-card"), "payment", "bank", terms=terms("charge"), needs=ROOM)
    if (amount := int(grant["claim"]["part"]["amount"])) != 220:
        return f"the refund of 80 is on record as a fee for good, and the next charge is {amount} and not 220"


main(story)
