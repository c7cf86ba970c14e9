#!/usr/bin/env python3
"""Booked trips must be paid by a deadline, and the payments do not come.

Demands that the nodes keep within --memory. With --control the deadline is a day away."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).with_name("lib")))
import swell
from rig import CONTROL, Cluster, main, say


def run():
    with Cluster(["--memory", "1GiB"]) as c:
        c.fleet("serve")
        due = int(time.time()) + 60
        swell.book(c, "-deadline", due + 86_400 * CONTROL)
        time.sleep(max(due - time.time(), 0))
        say("no client sends anything from now on, but for the probe")
        return swell.verdict(c, "effects_unfounded", 30 if CONTROL else 120)


main(run)
