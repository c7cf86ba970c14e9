"""A task is closed with a retention of 60 s, and the nodes stop. After 62 s their folders are brought together with `cp -r`, salvaged and restored.
The salvage's time must be that of the stop, and the task must still have most of its period. --control copies with `cp -a`, which keeps the files' times."""

import datetime
import json
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Lab, Refused, fleet, main, must, restored


def scenario(binary):
    cluster, copies, salvaged = Lab(binary), binary.parent / "copies", binary.parent / "salvaged"
    api = cluster.found(partitions=3)
    api.book(api.begin("trip").attempt, fleet.room("ann"), finish=True)
    must(cluster, "task", "close", "trip", "--keep", "--retention", "60s")
    time.sleep(2)
    cluster.stop()
    stopped = time.time()
    time.sleep(62)
    copies.mkdir()
    subprocess.run(["cp", "-a" if CONTROL else "-r", *[node.data for node in cluster.nodes], copies], check=True)
    subprocess.run([binary, "salvage", "--to", salvaged, *copies.iterdir()], check=True)
    late = (
        datetime.datetime.fromisoformat(json.loads((salvaged / "backup.json").read_text())["time"]).timestamp()
        - stopped
    )
    cluster.__exit__()
    api, began = restored(binary, salvaged).api(), time.monotonic()
    while (served := time.monotonic() - began) < 20:
        if isinstance(api.answer("ListEffects", task="trip"), Refused):
            return f"the salvage's time is {late:.0f} s after the stop, and the task was erased {served:.0f} s after the restore, with over 50 s of its period left"
        time.sleep(0.5)


main(scenario)
