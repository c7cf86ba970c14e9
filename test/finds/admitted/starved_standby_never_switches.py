"""VC4. Two clusters of 300 partitions share two cores with 1,000 effects a second, `follow` and two busy processes.

Right: `switch` has moved the ledger, or has given up with advice, within 90 s."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "stalls" / "lib"))
from rig import Cluster, main, wait_for


class Standby(Cluster):
    def __init__(self, first):
        super().__init__(first.flags, first.partitions)
        self.first = first

    def standby(self, verb):
        return ["standby", verb, "--from", self.first.addrs(), "--addr", self.addrs()]

    def command(self, verb, *words):
        return super().command(*(self.standby(verb) if verb == "init" else [verb]), *words)


def run():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    with Cluster(["--memory", "1GiB"], partitions=300) as first, Standby(first) as second:
        first.driver("load", "-rate", 1000, "-steps", 5, "-d", "1h")
        for _ in range(2):
            first.spawn([sys.executable, "-c", "while True: pass"], "busy")
        second.spawn([first.ledger, *second.standby("follow")], "follow")
        wait_for(first.seconds, "the load")
        time.sleep(5)
        began, switch = time.monotonic(), second.spawn([first.ledger, *second.standby("switch")], "switch")
        while switch.poll() is None and time.monotonic() - began < 90:
            time.sleep(0.2)
        said = second.log("switch")[-400:]
        if switch.poll() and "does not catch up" not in said:
            raise RuntimeError(said)
        return switch.poll() is None, f"after {time.monotonic() - began:.0f} s, switch has said {said!r}"


main(run)
