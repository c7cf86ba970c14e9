"""U601. After the backup, an addition of 80 to a room of 300 is pending. The room is cancelled, and all 300 come back.
A second statement has the addition as cancelled, or with --failed as failed. The task's entries must end at 0.
--control: only the second statement is applied."""

import sys

from desk import COLUMNS, CONTROL, forgotten, main


def story(lab):
    cluster, since, addition = forgotten(lab, "add")
    for status in ["pending"] * (not CONTROL) + ["failed" if "--failed" in sys.argv else "cancelled"]:
        lines = [
            COLUMNS,
            f"{addition},F-1,add,H-1,case-7,80,usd,{status},trip,change,lodging",
            ",C-1,cancel,H-1,,300,usd,succeeded,trip,call-off,lodging",
        ]
        done = cluster.reconcile("hotel", lines, "--since", since, "--apply")
    if paid := cluster.paid("trip", "lodging"):
        listed = cluster.listed("trip")
        return f"the hotel has kept 0 and the entries have {paid}; reconcile exits with {done.returncode}; listed: {listed}"


main(story)
