#!/usr/bin/env python3
"""C1 in small. Nodes of 512 MiB carry 6,000 effects a second while retention erases old tasks. For 25 s a crowd of
callers comes, while a backup and a rebuild begin.

Demands that new work has a tenth of its rate in every 20 s of the minute after the crowd. With --control all that happens
too, but no retention period is set. It needs four cores and 5 GB of disk."""

import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).with_name("lib")))
from rig import CONTROL, Cluster, main, say, wait_for

OLD_TASKS, RATE, CROWD = 2_500_000, 6000, 300_000
SMALL = "--memory", "512MiB", "--erase-within", "80s"
ERASED = 'job_done_total{unit="tasks",work="retention"}'


def look(c):
    before = c.total(ERASED)
    time.sleep(5)
    rate = sum(second["n"] for second in c.seconds()[-5:]) // 5
    say(
        f"{rate} effects a second; {(c.total(ERASED) - before) // 5} tasks erased a second;",
        f"the jobs' share is {[round(c.metrics(n).get('job_time_ratio', 0), 1) for n in range(3)]}; {sum(map(c.short, range(3)))} nodes short;",
        f"{c.total('attempts_live')} attempts live, {c.total('claims_waiting')} claims waiting; {c.probe()[0]} of 12 new tasks served",
    )
    return rate


def run():
    with Cluster(["--memory", "1GiB"]) as c:
        c.driver("load", "-n", OLD_TASKS, "-c", 4000, "-bytes", 8, "-d", "90s", log="fill").wait(130)
        time.sleep(3)
        for n in range(3):
            c.stop(n, signal.SIGTERM)
            c.start(n, *SMALL)
            wait_for(lambda: c.whole(n), "a restart")
        load = c.driver("load", "-from", OLD_TASKS, "-rate", RATE, "-steps", 5, "-bytes", 8, "-d", "1h")
        if [look(c) for _ in range(3)][-1] < RATE * 0.8:
            raise RuntimeError("the cluster does not carry the load even without retention")
        if not CONTROL:
            wait_for(
                lambda: c.command("retention", "set", "30s", "--span", "lodging=no-time", "--yes").returncode == 0,
                "the period",
            )
            say("the retention period is set")
        before = (look(c) + look(c)) // 2
        crowd = c.driver("load", "-from", 10**9, "-c", CROWD, "-steps", 5, "-bytes", 8, "-d", "1h", log="crowd")
        c.spawn([c.ledger, "backup", "--to", c.folder / "backup"], "backup.log", env=c.client_env)
        c.stop(2)
        shutil.rmtree(c.folder / "n2")
        c.start(2, *SMALL)
        say("the crowd has come, and the backup and the rebuild have begun")
        for _ in range(5):
            look(c)
        crowd.kill()
        say("the crowd has gone")
        rates = [look(c) for _ in range(12)]
        worst = min(sum(rates[i : i + 4]) // 4 for i in range(9))
        if load.poll() is not None:
            raise RuntimeError(c.log("load")[-300:])
        return worst < RATE / 10, f"{before} effects a second before the crowd, and {worst} in the worst 20 s after it"


main(run)
