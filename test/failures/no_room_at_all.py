#!/usr/bin/env python3
"""Something else takes every free byte of the disks, and goes on taking what comes free. Each node is then killed and started, twice.
No node may exit by itself, and all must serve once there is room. With greedy=0 the disks are filled only once, and with
full=1 only one is. The cluster must then serve throughout.

    no_room_at_all.py BIN [full=3] [greedy=1]
"""

import threading
import time

from rig import DIR, Load, arg, cluster, sh, status, until, verdict, whole, workload

nodes, greedy = cluster(disk_mib=700), arg("greedy", 1)
full, filling, faults = nodes[: arg("full", 3)], True, []
load = Load(workload(duration_s=60)).watch(nodes)


def fill():
    for n in full:
        sh(f"cat /dev/zero >> {n.disk}/other", False)


def keep_filling():
    while greedy and filling:
        fill()
        time.sleep(0.2)


def look(when):
    serving = until(lambda: status().get("serving"), 3) is not None
    print(f"{when}: serving {serving}; disk_short", [n.metrics().get("disk_short") for n in nodes])
    faults.extend(f"{n.name} exited {when}" for n in nodes if n.process.poll() is not None)
    if not serving and (not greedy or len(full) == 1):
        faults.append(f"nothing served {when}")


load.at(8)
fill()
filler = threading.Thread(target=keep_filling, daemon=True)
filler.start()
load.at(20)
look("on full disks")
for turn in (1, 2):
    [(n.stop(), n.start()) for n in full]
    time.sleep(4)
    look(f"after restart {turn}")
print(sh(f"grep -hE 'disk|room' {DIR}/n0.log | cut -c1-220 | head -20", False))
filling = False
filler.join()
sh(f"rm {DIR}/n?/other")
print(f"room was made at {load.now():.0f} s; every replica took part after", back := until(whole, 30), "s")
r = load.report()
verdict(f"faults: {faults or 'none'}", faults or back is None or r["dirty"])
