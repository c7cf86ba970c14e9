"""O610. A step's bank debit is made after the backup, and is pending for days. Its line has every column that the manual asks for.
After `reconcile --apply` and the release, that step's retry must not be granted a second charge. --control: the line is final."""

from lib.moves import CONTROL, Cluster, Refused, b64, main, stamp, terms

DEBIT = {"terms": terms("charge"), "request": b64("debit")}


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.step("trip", "hotel", "H-1", "book", 300)
    cluster.back_up()
    since = stamp()
    token = cluster.claim(cluster.begin("trip", "pay"), "payment", "bank", **DEBIT)["claim"]["token"]
    cluster = cluster.lose_and_restore()
    lines = [
        "token,id,purpose,amount,currency,status,task,step,kind,request",
        f"{token},py_1,charge,300,usd,{'succeeded' if CONTROL else 'pending'},trip,pay,payment,debit",
    ]
    cluster.reconcile("bank", lines, "--since", since, "--apply")
    cluster.release()
    listed = cluster.listed("trip")
    try:
        if cluster.claim(cluster.begin("trip", "pay"), "payment", "bank", **DEBIT).get("granted"):
            return f"the retry is granted a second charge, and the task listed {listed}"
    except Refused as refusal:
        print(refusal)


main(story)
