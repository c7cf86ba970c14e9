"""O504. After the backup, 300 of a hold of 500 is captured and the rest released. The bank's statement has the capture as
pending, and a later one has it as made. Once both are applied, the ledger must have 300 paid, and grant no second payment.
--control applies only the later statement."""

from lib.moves import CONTROL, Cluster, Refused, main, stamp, terms


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.step("trip", "hold", "pi_1", "hold", 500)
    cluster.back_up()
    since = stamp()
    capture = cluster.step("trip", "capture", "cap_1", "capture", 300)
    release = cluster.step("trip", "release", "rel_1", "release", 0)
    cluster = cluster.lose_and_restore()
    for status in ["pending"] * (not CONTROL) + ["succeeded"]:
        lines = [
            "token,id,purpose,status,of,key,amount,currency",
            f"{capture},cap_1,capture,{status},pi_1,none,300,usd",
            f"{release},rel_1,release,succeeded,pi_1,none,,usd",
        ]
        cluster.reconcile("bank", lines, "--since", since, "--apply")
    cluster.release()
    print("listed:", cluster.listed("trip"))
    try:
        again = cluster.claim(cluster.begin("trip", "pay"), "payment", "bank", terms=terms("charge")).get("granted")
    except Refused:
        again = False
    if (paid := cluster.paid("trip")) != 300 or again:
        return f"the bank has taken 300, the ledger has {paid} for good, and a second payment is {'granted' if again else 'refused'}"


main(story)
