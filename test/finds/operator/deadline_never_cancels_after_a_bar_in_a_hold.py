"""O515. A trip's deadline passes while its payment is in doubt. After a restore, that payment is barred during the hold.
Once the hold is released, the deadline must close the task and cancel its room. --control bars it after the release."""

import time

from lib.moves import CONTROL, Cluster, main, wait_for


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.must_pay("trip", 5)
    cluster.book("trip")
    token = cluster.claim(attempt := cluster.begin("trip", "pay"), "payment", "bank")["claim"]["token"]
    cluster.call("Ledger/Release", {"attempt": attempt})
    wait_for(lambda: "LOOSE_END_OVERDUE" in cluster.listed("trip"), "the deadline")
    cluster.back_up()
    cluster = cluster.lose_and_restore()
    if CONTROL:
        cluster.release()
    finding = {"task": "trip", "token": token, "outcome": "OUTCOME_BARRED", "manual": True, "note": "the statement"}
    cluster.call("Ledger/Settle", {"findings": [finding]})
    cluster.release()
    time.sleep(20)
    if not cluster.closure("trip"):
        return f"20 s after the release the unpaid room stands, and is only listed: {cluster.listed('trip')}"


main(story)
