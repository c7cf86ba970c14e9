"""O521. A refund is in the backup. It then fails, and a step makes it anew with the same key, as the manual says.
`reconcile --apply` must record both, so that the step's retry refunds nothing. --control: the second has another key."""

from lib.moves import CONTROL, Cluster, main, stamp, terms


def story(lab):
    cluster, since, key = Cluster(lab, "a").init().shop(), stamp(), "case-8" if CONTROL else "case-7"
    charge = cluster.step("trip", "pay", "ch_1", "charge", 300)
    failed = cluster.step("trip", "goodwill", "re_1", "refund", 80, {"key": "case-7"})
    cluster.back_up()
    cluster.call("Ledger/Report", {"token": failed, "outcome": "REPORT_ENDED"})
    anew = cluster.step("trip", "again", "re_2", "refund", 80, {"key": key})
    cluster = cluster.lose_and_restore()
    lines = [
        "token,id,purpose,status,of,key,amount,currency,task,step,kind",
        f"{charge},ch_1,charge,succeeded,,,300,usd,trip,pay,payment",
        f"{failed},re_1,refund,failed,ch_1,case-7,80,usd,trip,goodwill,payment",
        f"{anew},re_2,refund,succeeded,ch_1,{key},80,usd,trip,again,payment",
    ]
    for _ in range(2):
        cluster.reconcile("bank", lines, "--since", since, "--apply")
    cluster.release()
    if cluster.claim(cluster.begin("trip", "again"), "payment", "bank", 80, terms=terms("refund", key=key)).get(
        "granted"
    ):
        return "every run calls the new refund's line ambiguous, and the retry is granted that refund again"


main(story)
