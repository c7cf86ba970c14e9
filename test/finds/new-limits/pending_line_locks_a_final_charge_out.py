"""U608. A restore forgets two tries of one payment. The statement still has the first as pending, and the second as final.
After `reconcile --apply` and the release, the first is reported to have failed. The step's retry must not be granted a charge.
--control: the final line comes first."""

from desk import CONTROL, Cluster, Refused, b64, main, stamp, terms

CHARGE = {"terms": terms("charge"), "request": b64("card")}


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.step("trip", "hotel", "H-1", "book", 300)
    cluster.back_up()
    since = stamp()
    cluster = cluster.lose_and_restore()
    tries = [
        "py_1,charge,300,usd,pending,trip,pay,payment,debit",
        "ch_2,charge,300,usd,succeeded,trip,pay,payment,card",
    ]
    lines = ["id,purpose,amount,currency,status,task,step,kind,request", *(reversed(tries) if CONTROL else tries)]
    cluster.reconcile("bank", lines, "--since", since, "--apply")
    cluster.release()
    for effect in cluster.call("Ledger/ListEffects", {"task": "trip"})["effects"]:
        if effect["claim"].get("pending"):
            cluster.cli("settle", "trip", effect["claim"]["token"], "--outcome", "ended", "--note", "bounced")
    try:
        if cluster.claim(cluster.begin("trip", "pay"), "payment", "bank", **CHARGE).get("granted"):
            return "the final charge was refused for the pending one, and the retry is granted another"
    except Refused as refusal:
        print(refusal)


main(story)
