"""O611. A refund of 80 from a room of 300 is pending at the backup. It fails, and the room is then cancelled: all 300 come back, or
with --fee 200. After `reconcile --apply` the entries must be the hotel's. --control: the refund succeeds, and 80 less comes back."""

import sys

from lib.moves import CONTROL, Cluster, b64, main, stamp, terms

FEE = 100 * ("--fee" in sys.argv)


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.step("trip", "hotel", "H-1", "book", 300)
    since, attempt = stamp(), cluster.begin("trip", "goodwill")
    refund = cluster.claim(attempt, amount=80, terms=terms("refund", key="case-7"))["claim"]["token"]
    answer = {"token": refund, "receipt": b64('"R-1"'), "pending": True}
    cluster.call("Ledger/Commit", {"attempt": attempt, "finish": True} | answer)
    cluster.back_up()
    cluster = cluster.lose_and_restore()
    lines = [
        "token,id,purpose,of,key,amount,currency,status",
        f"{refund},R-1,refund,H-1,case-7,80,usd,{'succeeded' if CONTROL else 'failed'}",
        f",C-1,cancel,H-1,,{300 - FEE - 80 * CONTROL},usd,succeeded",
    ]
    for _ in range(2):
        cluster.reconcile("hotel", lines, "--since", since, "--apply")
    if (paid := cluster.paid("trip", "lodging")) != FEE:
        return f"the hotel has kept {FEE}, the entries add up to {paid}, and the task lists {cluster.listed('trip')}"


main(story)
