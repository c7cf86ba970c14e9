"""The ledger's own data fills the smallest of three disks to the last byte, as it is meant to while the other two have room.
The operator adds three nodes, which is one of the manual's cures, and half of the full node's replicas move away.

Right: within 180 s the full node has given their room back, and takes writes again. The control stops the load
when the disk is down to its reserve."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import os
import re
import time
from rig import CONTROL, Load, Rig, eventually, main


def scenario(binary):
    with Rig(binary, flags=["--shards", "1"], mib=0) as c:
        full, *sound = c.nodes
        c.give_drive(full, 300)
        c.found(12)
        load = Load(c, sound, writers=8, readers=0, bytes=100_000, rate=150, steps=3)
        eventually(
            lambda: ("down to its reserve" if CONTROL else "the disk is full") in str(c.said(full)),
            "the disk to fill",
            70,
        )
        steps = load.total() + (0 if CONTROL else 400)  # They use the ballast up.
        eventually(lambda: load.total() >= steps, "more steps", 30)
        load.process.kill()
        c.start(*[c.add(rack) for rack in "abc"])
        began = time.time()
        while time.time() < began + 180:
            time.sleep(2)
            disk, text = os.statvfs(full.drive.folder), c.command("status")[1]
            free, holds = disk.f_bavail * disk.f_frsize >> 20, re.search(r"^n0 +a +\S+ +\S+ +(\d+)", text, re.M)[1]
            if free > 50 and int(holds) < 13 and "for a write to its disk" not in text:
                return (
                    False,
                    f"after {time.time() - began:.0f} s it holds {holds} of its 13 replicas, and has {free} MiB free",
                )
        return (
            True,
            f"after 180 s it holds {holds} of its 13 replicas, and has {free} MiB free; {text.count('for a write to its disk')} of them wait for its disk",
        )


main(scenario)
