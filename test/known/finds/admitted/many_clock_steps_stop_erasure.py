"""Tasks are closed with a retention of 20 s. Meanwhile the nodes' clocks step 6 s forward, every 1.5 s. This stands for
a week's retention and a step a day, at any node.

Right: "the period is longer by each such step", plus up to a minute. The tasks are erased once 20 s have really passed.
--control: only eight steps."""

import mmap
import struct
import subprocess
import time
from pathlib import Path

from lib.rig import CONTROL, Lab, check, main, room, why

RETENTION, PATIENCE = 20, 90


def scenario(binary):
    with Lab(binary) as cluster:
        shim, dial = cluster.folder / "clock_shim.so", cluster.folder / "dial"
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-o", shim, Path(__file__).parent / "lib/clock_shim.c"], check=True
        )
        dial.write_bytes(bytes(16))
        with open(dial, "r+b") as file:
            clocks = mmap.mmap(file.fileno(), 16)
        api = cluster.found(partitions=3, wrapper=["env", f"LD_PRELOAD={shim}", f"CLOCK_DIAL={dial}"])
        tasks = [f"trip-{i}" for i in range(9)]
        for task in tasks:
            api.book(api.begin(task).attempt, room("Alice"), finish=True)
            api.call("Review/CloseTask", task=task, retention_ms=str(RETENTION * 1000))
        closed, steps = time.monotonic(), 0
        while (passed := time.monotonic() - closed) < PATIENCE:
            if not (kept := [t for t in tasks if why(api.answer("ListEffects", task=t)) != "CLOSED"]):
                check(passed > RETENTION - 5, f"erased after only {passed:.0f} s")
                print(f"erased after {passed:.0f} s and {steps} steps")
                return None
            if not CONTROL or steps < 8:
                steps += 1
                struct.pack_into("q", clocks, 0, steps * 6 * 10**9)
            time.sleep(1.5)
        return f"{len(kept)} of {len(tasks)} tasks are whole after {PATIENCE} real seconds"


main(scenario)
