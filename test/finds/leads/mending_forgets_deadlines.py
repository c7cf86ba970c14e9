#!/usr/bin/env python3
"""Node b is stopped. Within the next seconds, 1,200 booked rooms get a deadline, and node a flushes its state, as it does each minute.

Then a and c crash, 32 KiB of a's newest table are zeros, and its parity is gone. All start again, and a mends itself from b.
When a leads, the deadlines must pass. --control: no damage.
"""

import os
import re
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, main, wait_for


def story(lab):
    c, pool = Cluster(lab, "n", sites="abc").init(partitions=1), ThreadPoolExecutor(16)
    flush_at, trips = time.monotonic() + 60, [os.urandom(100).hex() for _ in range(1200)]
    c.shop().cli("lead", "a")
    list(pool.map(c.book, trips))
    time.sleep(flush_at - 7 - time.monotonic())
    c.begin("live-1", "step")
    time.sleep(1.5)
    c.begin("live-2", "step")  # As under any load, live tasks keep a store's mark up to 10 s behind what it holds.
    time.sleep(0.2)
    c.kill(1, how=signal.SIGTERM)
    everyone, c.addrs = c.addrs, c.addrs[:1]
    list(pool.map(lambda trip: c.must_pay(trip, 25), trips))
    c.addrs = everyone

    def listed():
        """The table that lists the deadlines, and where that list begins."""
        for table in (c.folder(0) / "state").glob("*.sst"):
            if found := re.search(rb"u\0\0\x01.{5}\x07default", table.read_bytes(), re.S):
                return table, found.start()

    table, start = wait_for(listed, "a flush", 20)
    time.sleep(1)
    c.kill(0, 2)
    if not CONTROL:
        with table.open("r+b") as file:
            file.seek(start)  # This block also lists the live tasks, so the start finds the damage.
            file.write(bytes(32 << 10))
        Path(f"{table}.parity").unlink()
    c.start(1)
    time.sleep(2)
    c.start(0)
    time.sleep(3)
    c.start(2)
    end = time.monotonic() + 100
    while trips and time.monotonic() < end:
        time.sleep(5)
        trips = [trip for trip, closure in zip(trips, pool.map(c.closure, trips), strict=False) if not closure]
    c.book("new")
    c.must_pay("new", 1)
    wait_for(lambda: c.closure("new"), "a new deadline to pass")
    print(*[line[:250] for line in lab.log("n0").splitlines() if "mend" in line or "damage" in line], sep="\n")
    if trips := [trip for trip in trips if not c.closure(trip)]:
        listed = sum(bool(c.call("Ledger/GetTask", {"task": trip}).get("open")) for trip in trips)
        return f"{len(trips)} of 1200 deadlines of 25 s have not passed after 100 s, though a newer one has; {listed} of their rooms are listed"


main(story)
