"""Python SDK: an exception from a signal handler is sometimes dropped, so a busy worker ignores SIGTERM.

Two blocking workers run steps in a loop for a minute. A timer strikes at random moments, and its handler calls
`sys.exit`. Each worker catches the exit, counts it, and sets the timer again.

Right: every exit reaches the worker's own code. In the control the timer strikes only between steps."""

import json
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk()
import intentledger as il


def worker():
    fired, arrived, dropped, steps = False, 0, 0, 0

    def stop(*_):
        nonlocal fired
        fired = True
        sys.exit(0)

    def step():
        nonlocal steps
        steps += 1
        ledger.run(
            f"trip-{os.getpid()}-{steps}",
            "book",
            lambda a: a.perform(il.Intent("lodging"), lambda g: g.token, provider="hotels").token,
        )

    signal.signal(signal.SIGALRM, stop)
    ledger, end = il.Ledger(), time.monotonic() + 60
    while time.monotonic() < end:
        step()
        fired = False
        try:
            signal.setitimer(signal.ITIMER_REAL, 0.0005 + random.random() * 0.01)
            while not fired:
                time.sleep(0.001) if rig.CONTROL else step()
            dropped += 1
        except SystemExit:
            arrived += 1
    print(json.dumps({"arrived": arrived, "dropped": dropped}), flush=True)
    os._exit(0)


def scenario():
    with rig.Cluster() as cluster:
        il.Ledger().set_provider(il.Provider("hotels"))
        workers = [
            cluster.spawn([sys.executable, __file__, "worker", *sys.argv[1:]], stdout=subprocess.PIPE) for _ in range(2)
        ]
        counts = [json.loads(process.communicate(timeout=120)[0]) for process in workers]
    arrived, dropped = (sum(count[key] for count in counts) for key in ("arrived", "dropped"))
    print(f"{arrived} exits arrived")
    rig.need(dropped or arrived >= 2000, "too few signals to judge")
    return dropped and f"{dropped} of {arrived + dropped} exits were dropped, and the worker went on"


if sys.argv[1:2] == ["worker"]:
    worker()
else:
    rig.main(scenario)
