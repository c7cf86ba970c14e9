"""A node comes back with an empty volume. The chart's disruption budget allows the next eviction as soon as its /readyz says 200,
so another node is stopped then, with SIGTERM. Right: every partition still serves."""

import os
import shutil
import subprocess
import time
import urllib.request

import intentledger as il

from kit import BIN, DIR, control, outcome, play, refused, together, until, verdict
from run import free_ports


def main():
    base = free_ports(6)
    addrs = [f"127.0.0.1:{base + 2 * i}" for i in range(3)]

    def start(i):
        argv = [
            BIN,
            "node",
            "--data",
            DIR / f"n{i}",
            "--name",
            f"n{i}",
            "--listen",
            addrs[i],
            "--join",
            ",".join(addrs),
        ]
        return subprocess.Popen(argv, stderr=open(DIR / f"n{i}.log", "a"))

    def cli(*args):
        return subprocess.run([BIN, *args, "--addr", addrs[0]], capture_output=True, text=True, timeout=60)

    def ready(i):
        return not refused(outcome(lambda: urllib.request.urlopen(f"http://{addrs[i]}/readyz", timeout=2)))

    def dark():
        return sum(" NO " in line for line in cli("status").stdout.splitlines())

    nodes = [start(i) for i in range(3)]
    time.sleep(1)
    control(cli("init", "--partitions", "48").returncode == 0, "init failed")
    ledger = il.Ledger(",".join(addrs))
    ledger.run("first", "step", lambda _: "done")
    together(
        lambda w: [ledger.run(f"t-{w}-{i}", "step", lambda _: os.urandom(250_000).hex()) for i in range(125)], range(8)
    )  # 500 MB
    nodes[2].terminate()
    nodes[2].wait()
    shutil.rmtree(DIR / "n2")
    began, nodes[2] = time.monotonic(), start(2)
    control(until(lambda: ready(2), 100), "the emptied node never became ready")
    took = time.monotonic() - began
    nodes[1].terminate()
    nodes[1].wait()
    seen = [(time.sleep(gap), dark())[1] for gap in (2, 15)]
    print(cli("status").stdout[-1500:])
    verdict(
        not any(seen),
        f"ready {took:.1f} s after it started empty. After the next eviction, {seen[0]} of 49 groups served nothing, and {seen[1]} 15 s later",
    )


play(main)
