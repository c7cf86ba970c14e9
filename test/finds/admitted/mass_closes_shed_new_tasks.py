"""VC8. Nodes of 1 GiB carry 2,000 effects a second, while 600,000 cold tasks are closed at up to 11,000 a second.

Right: no node is ever short of memory, and every new task is served."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "stalls" / "lib"))
from rig import Cluster, main

TASKS = 600_000


def run():
    with Cluster(["--memory", "1GiB"]) as c:
        c.driver("load", "-n", TASKS, "-c", 4000, "-d", "90s", log="fill").wait(130)
        before = [len(c.log(n)) for n in range(3)]
        c.driver("load", "-from", TASKS, "-rate", 2000, "-steps", 5, "-d", "1h")
        closing = c.driver("close", "-n", TASKS, "-c", 500, "-rate", 11_000, "-retention", "1h", log="close")
        began, refused = time.monotonic(), 0
        while closing.poll() is None:
            refused += 12 - c.probe()[0]
            time.sleep(0.5)
        if closing.returncode:
            raise RuntimeError(c.log("close")[-300:])
        shortages = sum(c.log(n)[before[n] :].count("short of memory: shedding") for n in range(3))
        closed = sum(second["n"] for second in c.seconds("close"))
        return (
            shortages + refused > 0,
            f"{closed} closes in {time.monotonic() - began:.0f} s: {shortages} shortages, {refused} new tasks refused",
        )


main(run)
