"""Python SDK: a job's time limit that strikes just as an attempt begins or ends leaves that attempt renewed for
ever.

Celery's soft time limit, RQ's timeout and Ctrl-C raise an exception from a signal handler, and the process goes on.
Here up to 4,000 jobs, for 50 s at most, each run one short step with a lease of 1 s, under a limit that falls at a
random moment of it. The worker stays alive and idle. Five leases later another client retries every job that was cut
off.

Right: "an exception releases it" (python-sdk.md, Steps), or at least its lease runs out, so no retry is Busy. In the
control the jobs raise the same exception themselves."""

import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk()
import intentledger as il

JOBS = 4000


class SoftTimeLimitExceeded(Exception):
    pass


def worker():
    ledger, dice, armed, cut = il.Ledger(), random.Random(1), False, []

    def strike(*_):
        if armed:
            raise SoftTimeLimitExceeded

    def work(_):
        if rig.CONTROL:
            strike()
        return "done"

    signal.signal(signal.SIGALRM, strike)
    ledger.run("warm", "up", work)
    began = time.monotonic()
    for i in range(100):
        ledger.run(f"warm-{i}", "up", work)
    usual = (time.monotonic() - began) / 100
    for i in range(JOBS):
        if time.monotonic() - began > 50:
            break
        try:
            try:
                armed = True
                signal.setitimer(signal.ITIMER_REAL, 0 if rig.CONTROL else 1e-5 + dice.random() * usual)
                ledger.run(f"job-{i}", "step", work, lease=1)
            finally:
                armed = False
        except Exception:
            cut.append(f"job-{i}")
    print(*cut, flush=True)
    time.sleep(230)


def scenario():
    with rig.Cluster() as cluster:
        process = cluster.spawn(
            [sys.executable, __file__, "worker", *sys.argv[1:]],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        cut, ledger = process.stdout.readline().split(), il.Ledger()
        rig.need(len(cut) > 200, f"only {len(cut)} jobs were cut off")

        def busy(task):
            try:
                ledger.run(task, "step", lambda _: "done", patience=0)
            except il.Busy:
                return task

        time.sleep(5)
        held = list(filter(None, ThreadPoolExecutor(32).map(busy, cut)))
        time.sleep(10 if held else 0)
        held = list(filter(busy, held))
        rig.need(process.poll() is None, "the worker has exited")
    print(f"{len(cut)} jobs were cut off")
    return held and f"{len(held)} of their steps are still Busy, more than 15 leases after the last job ended"


if sys.argv[1:2] == ["worker"]:
    worker()
else:
    rig.main(scenario)
