"""O601. O505 again. After the backup, a step refunds 80 of a charge of 300, and the charge is then cancelled. The refund's line is
pending at first, and final in a second statement, which is also applied in the hold. The next charge of 300 must be granted 220.
--control: only the second statement is applied."""

from lib.moves import CONTROL, Cluster, b64, main, stamp, terms

ROOM = [{"intent": {"kind": "lodging"}}]


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.step("trip", "hotel", "H-1", "book", 300)
    charge = cluster.step("trip", "pay", "ch_1", "charge", 300, needs=ROOM, request=b64("visa"))
    cluster.back_up()
    since = stamp()
    refund = cluster.step("trip", "goodwill", "re_1", "refund", 80, {"key": "case-7"})
    cluster = cluster.lose_and_restore()
    for status in ["pending"] * (not CONTROL) + ["succeeded"]:
        lines = [
            "token,id,purpose,of,key,amount,currency,status,task,step,kind",
            f"{refund},re_1,refund,ch_1,case-7,80,usd,{status},trip,goodwill,payment",
            f"{charge},re_2,cancel,ch_1,,220,usd,succeeded,trip,other-card,payment",
        ]
        done = cluster.reconcile("bank", lines, "--since", since, "--apply")
    cluster.release()
    again = {"needs": ROOM, "terms": terms("charge"), "request": b64("amex")}
    amount = int(cluster.claim(cluster.begin("trip", "other-card"), "payment", "bank", **again)["claim"]["amount"])
    if amount != 220:
        return f"the last reconcile exits with {done.returncode}, and the next charge is granted {amount} and not 220"


main(story)
