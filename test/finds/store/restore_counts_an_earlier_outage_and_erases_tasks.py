"""An outage of the whole cluster must not count towards retention. After a restore it does, and tasks are erased early.

Tasks are closed with a period of 60 s. All nodes are then stopped for 65 s, and started again. The tasks rightly stay.
Then the ledger is backed up and restored, and the new cluster erases them at once. --control leaves the outage out.

With --switch it moves to a standby instead. With --salvage the nodes stay down, and their folders are copied by `cp -r` and salvaged.
The control of that one has the outage, and copies by `cp -a`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, Node, each, main, need, now, subprocess, time, within

PERIOD = 60
TASKS = [f"trip-{n}" for n in range(40)]


def gone(cluster):
    return sum(effects is None for effects in each(cluster.api.effects, TASKS, 4))


def run():
    with Cluster() as first, Cluster() as second:
        api = first.create(partitions=4)
        each(api.book, TASKS)
        closed = now()
        each(lambda task: api.call("Review/CloseTask", {"task": task, "retention_ms": PERIOD * 1000}), TASKS)
        each(Node.stop, first.nodes)
        salvages, backup = "--salvage" in sys.argv, first.folder / "backup"
        time.sleep(outage := 0 if CONTROL and not salvages else PERIOD + 5)
        second.meet()
        if salvages:
            (brought := first.folder / "brought").mkdir()
            subprocess.run(["cp", "-a" if CONTROL else "-r", *(node.data for node in first.nodes), brought], check=True)
            first.must("salvage", "--to", backup, *brought.iterdir(), addr=False)
        else:
            each(Node.start, first.nodes)
            need(within(40, first.whole), "the first cluster did not come back")
            time.sleep(6)
            need(gone(first) == 0, "the first cluster itself erased tasks")
            first.must("backup", "--to", backup)
        if "--switch" in sys.argv:
            second.must("standby", "init", "--from", first.nodes[0].addr, "--partitions", 4)
            second.must("standby", "switch", "--from", first.nodes[0].addr)
        else:
            each(Node.stop, first.nodes)
            second.must("restore", "--from", backup, "--unsigned")
        within(8, lambda: gone(second) == len(TASKS), 0.5)
        erased, counted = gone(second), now() - closed - outage
        need(counted < PERIOD - 15, "the run was too slow to judge")
        return (
            erased,
            f"{erased} of {len(TASKS)} tasks are tombstones, after nodes have run for {counted:.0f} s of their {PERIOD} s",
        )


main(run)
