#!/usr/bin/env python3
"""Calls to a lookup provider time out for a while. Every doubt is settled, and every begun trip books and finishes.

Demands that the idle cluster then begins new tasks. With --control no call times out."""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).with_name("lib")))
from rig import CONTROL, Cluster, main, say, wait_for

TRIPS = 90_000


def run():
    with Cluster(["--memory", "1GiB"]) as c:

        def serves():
            served, why = c.probe()
            say(
                f"{c.latest('book', 'done')} trips done, {c.total('attempts_live')} attempts live, {c.total('claims_waiting')} claims waiting;",
                f"{served} of 12 new tasks served",
                why[:100],
            )
            return served > 0

        def serves_within(seconds):
            return any(serves() or time.sleep(5) for _ in range(seconds // 5))

        checker = c.fleet("serve")
        trips = c.fleet("book", "-n", TRIPS, "-c", 3000, "-bytes", 2000, *([] if CONTROL else ["-times-out"]))
        end, refused = time.monotonic() + 150, 0
        while trips.poll() is None and refused < 4:
            time.sleep(5)
            refused = 0 if serves() else refused + (c.total("attempts_live") == 0)
            if time.monotonic() > end:
                raise RuntimeError("the trips are too slow on this machine")
        trips.kill()
        if checker.poll() is not None or c.latest("book", "done") < 10_000:
            raise RuntimeError(c.log("book")[-500:] + c.log("serve")[-500:])
        say("the load has ended, and the provider is well")
        if serves_within(40):
            return False, f"new tasks begin after {c.latest('book', 'done')} trips"
        say("intentledger claims:", c.command("claims").stdout.strip()[:200])
        for n in range(3):
            c.stop(n, signal.SIGTERM)
            c.start(n)
            wait_for(lambda: c.whole(n), "a restart")
        say("every node has been restarted")
        time.sleep(10)
        cured = serves_within(15)
        return True, (
            f"after {c.latest('book', 'done')} finished trips, an idle cluster with no claim waiting refuses every new task; "
            f"a restart {'cures' if cured else 'does not cure'} it"
        )


main(run)
