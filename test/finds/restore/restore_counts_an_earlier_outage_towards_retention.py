"""A task is closed with a retention of 60 s, and the whole cluster is then down for 62 s. Back up, it rightly keeps the task.
It is backed up and restored at once. The task must still have most of its period. --control leaves out the restore."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Lab, Refused, check, fleet, main, must, restored


def scenario(binary):
    cluster = Lab(binary)
    api = cluster.found(partitions=3)
    api.book(api.begin("trip").attempt, fleet.room("ann"), finish=True)
    closed = time.monotonic()
    must(cluster, "task", "close", "trip", "--keep", "--retention", "60s")
    cluster.stop()
    time.sleep(62)
    cluster.start()
    cluster.await_whole()
    time.sleep(5)
    check(api.effects("trip"), "the task has no effect")
    must(cluster, "backup", "--to", binary.parent / "backup")
    if not CONTROL:
        cluster.__exit__()
        api = restored(binary, binary.parent / "backup").api()
    while (served := time.monotonic() - closed - 62) < 45:
        if isinstance(answer := api.answer("ListEffects", task="trip"), Refused):
            return f"the task was erased, during the hold, after at most {served:.0f} s of its 60 s: {answer}"
        time.sleep(0.5)


main(scenario)
