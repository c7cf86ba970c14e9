"""O602. After the backup, a hotel refunds 80 of a room of 300. The room is then cancelled, and 170 comes back, so the fee is 50.
The refund's line is pending at first, and final in a second statement. The task's entries must end at 50.
--control: only the second statement is applied."""

from lib.moves import CONTROL, Cluster, main, stamp


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    room = cluster.step("trip", "hotel", "H-1", "book", 300)
    cluster.back_up()
    since = stamp()
    refund = cluster.step("trip", "goodwill", "R-1", "refund", 80, {"key": "case-7"}, intent={"kind": "lodging"})
    cluster = cluster.lose_and_restore()
    for status in ["pending"] * (not CONTROL) + ["succeeded"]:
        lines = [
            "token,id,purpose,of,key,amount,currency,status,task,step,kind",
            f"{refund},R-1,refund,H-1,case-7,80,usd,{status},trip,goodwill,lodging",
            f"{room},C-1,cancel,H-1,,170,usd,succeeded,trip,call-off,lodging",
        ]
        cluster.reconcile("hotel", lines, "--since", since, "--apply")
    if (paid := cluster.paid("trip", "lodging")) != 50:
        return f"the hotel has kept 50, the entries add up to {paid}, and the task lists {cluster.listed('trip')}"


main(story)
