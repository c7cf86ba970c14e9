#!/usr/bin/env python3
"""Writes land on n0 and n1 alone. Both lose power, and n1's whole disk is put back from an image. n1 and n2 must serve nothing until n0 returns.

rolled_back.py BIN [back=1] [witness=1]      back=0 is the control: nothing is put back, so they must serve
"""

import signal

from rig import DIR, Load, arg, cluster, sh, status, until, verdict, workload
import witness_disk

back = arg("back", 1)
n0, n1, n2 = nodes = cluster(disk_mib=700, flags=witness_disk.FLAGS)
load = Load(workload(duration_s=36)).watch(nodes)
load.at(8)
n2.halt(signal.SIGKILL)
load.at(10)
sh(f"fsfreeze -f {n1.disk}; cp {n1.disk}.img {DIR}/snapshot; fsfreeze -u {n1.disk}")
load.at(14)
[n.send(signal.SIGSTOP) for n in (n0, n1)]
[(n.halt(signal.SIGKILL), n.lose_unsynced_writes()) for n in (n0, n1)]
witness_disk.disk.lose_unsynced_writes()
if back:
    sh(f"umount {n1.disk} && dd if={DIR}/snapshot of={n1.device} bs=4M conv=fsync && mount {n1.device} {n1.disk}")
n1.start(), n2.start()
served = until(lambda: any(p.get("serving") for p in status().get("partitions", [])), 12)
print(sh(f"grep 'old copy' {DIR}/n1.log", False))
n0.start()
r = load.report()
verdict(
    "without n0, " + ("no partition served" if served is None else f"a partition served after {served} s"),
    (served is None) != bool(back) or r["dirty"],
)
