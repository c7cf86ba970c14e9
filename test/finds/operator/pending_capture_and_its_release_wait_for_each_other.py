"""O615. O610 again. After the backup a hold is captured in part, and its rest is released. The capture's line is pending. A held ledger
must record it, so that its step's retry is granted no second capture. --control: the statement has no release."""

from lib.moves import CONTROL, Cluster, Refused, main, stamp, terms


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.step("trip", "hold", "pi_1", "hold", 500)
    cluster.back_up()
    since = stamp()
    token = cluster.claim(cluster.begin("trip", "pay"), "payment", "bank", terms=terms("capture"))["claim"]["token"]
    cluster = cluster.lose_and_restore()
    lines = [
        "token,id,purpose,of,key,amount,currency,status,task,step,kind",
        f"{token},ch_1,capture,pi_1,none,300,usd,pending,trip,pay,payment",
        ",rl_1,release,pi_1,none,,usd,succeeded,trip,,payment",
    ]
    cluster.reconcile("bank", lines[: 3 - CONTROL], "--since", since, "--apply")
    cluster.release()
    try:
        if cluster.claim(cluster.begin("trip", "pay"), "payment", "bank", terms=terms("capture")).get("granted"):
            return f"the retry is granted a second capture, and the task lists {cluster.listed('trip')}"
    except Refused as refusal:
        print(refusal)


main(story)
