"""`task close --cancel` exits with 0 and lists nothing, although a booking stays because its provider has no cancel
function.

Right: exit 1, and the room is listed.   Wrong: exit 0, "It is settled".   --control: the worker has a cancel
function, which answers KEPT."""

import contextlib
import threading
import time

from lib.rig import CONTROL, Cluster, Refused, main, need


def scenario(binary):
    c = Cluster(binary, secure=False).found()
    c.must("provider", "set", "hotels")
    c.book("trip")

    def work():
        while True:
            with contextlib.suppress(Refused):
                for job in c.call("PollChores", provider="hotels", cannotCancel=not CONTROL, waitMs=500).get(
                    "chores", []
                ):
                    c.call(
                        "Settle",
                        findings=[
                            dict(task="trip", token=job["claim"]["token"], choreId=job["id"], outcome="OUTCOME_KEPT")
                        ],
                    )
            time.sleep(0.05)

    threading.Thread(target=work, daemon=True).start()
    time.sleep(2)
    done = c.cli("task", "close", "trip", "--cancel", "--note", "the traveller is ill", "--timeout", "30s")
    listed = c.insist("GetTask", task="trip").get("open")
    print(f"exit {done.code}: {done.out}")
    need(c.insist("GetStanding", task="trip").get("effects"), "the room has gone")
    return (
        done.code == 0 or not listed
    ) and "the room of a cancelled trip stands, is listed nowhere, and the command exited with 0"


main(scenario)
