"""VC3. `dev` founds 24 nodes on two cores that four busy processes share.

Right: every partition serves within a minute."""

import os
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "stalls" / "lib"))
from rig import Cluster, free_ports, main

NODES = 24


def run():
    with tempfile.TemporaryDirectory() as folder:
        c = Cluster(folder=folder, port=free_ports(2 * NODES))
        ledger, ready = c.program("intentledger", "./cmd/intentledger"), c.folder / "dev" / "cluster.json"
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
        try:
            for _ in range(4):
                c.spawn([sys.executable, "-c", "while True: pass"], "busy")
            began = time.monotonic()
            dev = c.spawn([ledger, "dev", "--dir", ready.parent, "--nodes", NODES, "--base-port", c.port], "dev.log")
            while not ready.exists() and time.monotonic() - began < 60:
                if dev.poll() is not None:
                    raise RuntimeError(c.log("dev.log")[-300:])
                time.sleep(0.2)
            return not ready.exists(), f"after {time.monotonic() - began:.0f} s, ready is {ready.exists()}"
        finally:
            for child in c.children:
                child.terminate()
                child.wait()


main(run)
