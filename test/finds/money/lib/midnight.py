"""Starts the nodes with clocks of their own, 30 s before midnight. The machine's clock is not changed."""

import struct
import subprocess
import time
from pathlib import Path

from rig import eventually, need

due = []  # The nodes' midnight, by the machine's clock.


def clocks(folder):
    shim = Path(__file__).resolve().parents[2] / "leads/lib/clock_shim.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", folder / "shim.so", shim], check=True)
    due.append(time.time() + 30)
    (folder / "dial").write_bytes(struct.pack("qq", int(-due[0] % 86400 * 1e9), 0))
    return {"LD_PRELOAD": str(folder / "shim.so"), "CLOCK_DIAL": str(folder / "dial")}


def pass_midnight(cluster, account):
    """Waits for a daily account's next period, and returns the start of the old one."""

    def day():
        return cluster.call("GetAccount", name=account).account.periodStartMs

    evening = day()
    need(time.time() < due[0] - 1, "the evening's work took too long")
    eventually(lambda: day() != evening, "the nodes' midnight", 60)
    time.sleep(1)
    return evening
