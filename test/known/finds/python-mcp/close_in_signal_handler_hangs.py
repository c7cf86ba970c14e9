"""Python SDK: a SIGTERM handler that calls `ledger.close()` can deadlock the worker.

A blocking worker runs steps in a loop, and shuts down in the usual way: its handler closes the client, and exits. It
is started and sent SIGTERM up to 150 times, at a random moment.

Right: it exits each time within 15 s. In the control the handler only exits, and the client is closed by its `with`
block."""

import os
import random
import signal
import subprocess
import time
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk()
import intentledger as il


def worker():
    with il.Ledger() as ledger:

        def stop(*_):
            if not rig.CONTROL:
                ledger.close()
            sys.exit(0)

        signal.signal(signal.SIGTERM, stop)
        for i in range(100_000):
            ledger.run(
                f"trip-{os.getpid()}-{i}",
                "book",
                lambda a: a.perform(il.Intent("lodging"), lambda g: g.token, provider="hotels").token,
            )
            if i == 3:
                print("working", flush=True)


def scenario():
    with rig.Cluster() as cluster:
        il.Ledger().set_provider(il.Provider("hotels"))
        dice, end, stopped = random.Random(1), time.monotonic() + 100, []
        while len(stopped) < 150 and time.monotonic() < end:
            process = cluster.spawn([sys.executable, __file__, "worker", *sys.argv[1:]], stdout=subprocess.PIPE)
            rig.need(process.stdout.readline(), "a worker did not start")
            time.sleep(dice.random() * 0.05)
            process.terminate()
            stopped.append(process)
        rig.until(lambda: all(process.poll() is not None for process in stopped), 15)
        hung = [process for process in stopped if process.poll() is None]
    print(f"{len(stopped)} workers were sent SIGTERM")
    return hung and f"{len(hung)} of {len(stopped)} never exited"


if sys.argv[1:2] == ["worker"]:
    worker()
else:
    rig.main(scenario)
