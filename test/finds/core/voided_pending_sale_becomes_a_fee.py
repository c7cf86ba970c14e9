"""C702. A restore forgets a room of 300 that was still pending when it was called off. The statement has the room as pending, and a
cancellation that gives back 0, since nothing was taken. A second statement has the room as failed.

Right: the entries end at 0, or the sale is listed. In the control only the second statement is applied."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "new-limits"))
from desk import COLUMNS, CONTROL, Cluster, main, stamp


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.back_up()
    since = stamp()
    room = cluster.step("trip", "hotel", "H-1", "book", 300)
    cluster = cluster.lose_and_restore()
    for status in ["pending"] * (not CONTROL) + ["failed"]:
        lines = [
            COLUMNS,
            f"{room},H-1,book,,,300,usd,{status},trip,hotel,lodging",
            ",C-1,cancel,H-1,,0,usd,succeeded,trip,,lodging",
        ]
        done = cluster.reconcile("hotel", lines, "--since", since, "--apply")
    if (paid := cluster.paid("trip", "lodging")) and not cluster.listed("trip"):
        return f"the hotel took nothing, the entries have {paid}, nothing is listed, and reconcile exits with {done.returncode}"


main(story)
