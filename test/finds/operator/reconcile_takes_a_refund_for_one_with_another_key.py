"""O517, a form of O301. A provider gives every call of a sale the same reference. One refund of 80 is from before the backup,
and one with another key from after it. The second's line has its task and key. `reconcile --apply` must record it, or
exit with 1. --control: each refund has an id of its own."""

import time

from lib.moves import CONTROL, Cluster, main, stamp, terms


def story(lab):
    cluster, ids = Cluster(lab, "a").init().shop(), ["R-1", "R-2"] if CONTROL else ["QX7PLM"] * 2
    cluster.step("trip", "pay", "QX7PLM", "charge", 300)
    cluster.step("trip", "delay", ids[0], "refund", 80, {"key": "case-1"})
    time.sleep(1)
    since = stamp()
    cluster.back_up()
    cluster.step("trip", "lost-bag", ids[1], "refund", 80, {"key": "case-2"})
    cluster = cluster.lose_and_restore()
    lines = ["id,purpose,of,key,amount,task,kind,made-at", f"{ids[1]},refund,QX7PLM,case-2,80,trip,payment,{stamp()}"]
    if cluster.reconcile("bank", lines, "--since", since, "--apply").returncode:
        return None
    cluster.release()
    again = cluster.claim(cluster.begin("trip", "lost-bag"), "payment", "bank", 80, terms=terms("refund", key="case-2"))
    if again.get("granted"):
        return "reconcile says that the line matches and exits with 0, and the retry is granted a third refund"


main(story)
