#!/usr/bin/env python3
"""An operator closes many trips and cancels their rooms, 200 calls at a time. The hotel cancels 500 at a time, in 2 s each.

Demands that the nodes keep within --memory. With --control the closes cancel nothing."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).with_name("lib")))
import swell
from rig import CONTROL, Cluster, main


def run():
    with Cluster(["--memory", "1GiB"]) as c:
        swell.book(c)
        c.fleet("serve", "-undo-in", "2s")
        c.fleet("close", "-n", swell.TRIPS, "-c", 200, *([] if CONTROL else ["-cancel"]))
        showed, verdict = swell.verdict(c, "claims_waiting", 75 if CONTROL else 150)
        if not c.latest("close", "done"):
            raise RuntimeError(c.log("close")[-300:])
        return showed, f"{verdict}; {c.latest('close', 'done')} closed, {c.latest('serve', 'cancelled')} cancelled"


main(run)
