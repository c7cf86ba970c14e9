#!/usr/bin/env python3
"""A daily limit of 1,000 has counted 900. A planned switch then moves the ledger to nodes with other time zone data, by
which midnight has since passed. By the bounds that the day was given, it has twelve hours left. This needs `cc`.

Right: a charge of 900 is OVER_BUDGET. In the control the first nodes are restarted with that data, and nothing moves."""

import struct
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "operator/lib"))

from moves import CONTROL, Cluster, Refused, main

DAY, QUARTER = 86400, 900


def story(lab):
    def use_zone(midnight):
        folder, offset = lab.dir / f"zones-{midnight}/Europe", (DAY // 2 - midnight) % DAY - DAY // 2
        folder.mkdir(parents=True)
        one_type = struct.pack(">6IiBB", 0, 0, 0, 0, 1, 4, offset, 0, 0)
        (folder / "Lisbon").write_bytes(b"TZif" + bytes(16) + one_type + b"XXX\0")
        lab.env["ZONEINFO"] = str(folder.parent)

    def pay(cluster, trip):
        cluster.step(trip, "pay", "paid", "charge", 900, accounts=["card"])

    soon = time.time() + 20
    midnight = int(soon // QUARTER + 1) * QUARTER
    for name in "a0", "a1", "a2", "b0", "b1", "b2", "follow-b":
        lab.clock(name, wall=midnight - soon)
    use_zone(midnight + DAY // 2)
    first = Cluster(lab, "a").init().shop()
    daily = "--every", "day", "--zone", "Europe/Lisbon"
    first.cli("account", "set", "card", "--limit", 1000, "--currency", "usd", *daily)
    pay(first, "first")
    if time.time() > soon:
        raise RuntimeError("the first charge came too late")
    use_zone(midnight)
    if CONTROL:
        first.stop()
        (now := first).start()
    else:
        (now := Cluster(lab, "b").stand_by(first)).switch_from(first)
    time.sleep(max(soon + 2 - time.time(), 0))
    try:
        pay(now, "second")
    except Refused as refusal:
        if "OVER_BUDGET" not in refusal.message:
            raise
        return None
    return "1,800 is granted within one day of a limit of 1,000"


main(story)
