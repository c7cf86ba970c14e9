"""O522. After the backup, a step refunds 80 and finishes. The refund then fails, which lists the charge as PART_FAILED. After
a restore and `reconcile --apply`, somebody must still be told that it is owed. --control: the backup has the refund."""

from lib.moves import CONTROL, Cluster, main, stamp


def story(lab):
    cluster, since = Cluster(lab, "a").init().shop(), stamp()
    charge = cluster.step("trip", "pay", "ch_1", "charge", 300)
    cluster.back_up()
    refund = cluster.step("trip", "goodwill", "re_1", "refund", 80, {"key": "case-7"})
    if CONTROL:
        cluster.back_up()
    cluster.call("Ledger/Report", {"token": refund, "outcome": "REPORT_ENDED"})
    print("listed before the loss:", cluster.listed("trip"))
    cluster = cluster.lose_and_restore()
    lines = [
        "token,id,purpose,status,of,key,amount,currency,task,step,kind",
        f"{charge},ch_1,charge,succeeded,,,300,usd,trip,pay,payment",
        f"{refund},re_1,refund,failed,ch_1,case-7,80,usd,trip,goodwill,payment",
    ]
    done = cluster.reconcile("bank", lines, "--since", since, "--apply")
    cluster.release()
    if done.returncode == 0 and not cluster.listed("trip"):
        return "reconcile says that all matches, and nothing shows that the traveller is owed 80"


main(story)
