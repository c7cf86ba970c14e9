"""U603. A restore forgets a room of 300. A statement has the room and a refund of 80 as pending, and a cancellation that gives
back 170. A second statement has all three as final. The task's entries must end at 50.
--control: only the second statement is applied."""

from desk import COLUMNS, CONTROL, Cluster, main, stamp


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.back_up()
    since = stamp()
    room = cluster.step("trip", "hotel", "H-1", "book", 300)
    cluster = cluster.lose_and_restore()
    for status in ["pending"] * (not CONTROL) + ["succeeded"]:
        lines = [
            COLUMNS,
            f"{room},H-1,book,,,300,usd,{status},trip,hotel,lodging",
            f",R-1,refund,H-1,case-7,80,usd,{status},trip,,lodging",
            ",C-1,cancel,H-1,,170,usd,succeeded,trip,,lodging",
        ]
        cluster.reconcile("hotel", lines, "--since", since, "--apply")
    if (paid := cluster.paid("trip", "lodging")) != 50:
        return f"the hotel has kept 50, the entries add up to {paid}, and the task lists {cluster.listed('trip')}"


main(story)
