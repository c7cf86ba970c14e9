"""A `remove` or `drain` that waits for a node never ends if another command removes that node.

On four nodes, `intentledger remove n3` runs in one terminal, and a quarter of a second later in another, as when a
job is retried or a colleague helps. The default --timeout is an hour; here it is 40 s.

Right: both commands end soon after n3 is removed, whatever the second one says. Wrong: one of them polls until its
timeout, and then exits with 1 and says that n3 "is still draining", although it is no member. Up to three rounds are
tried. With --control only one command runs."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, ended, main, time, until


def scenario(binary):
    for _ in range(3):
        with Cluster(binary, "abca") as c:
            c.found()
            running = []
            for node in c.nodes[: 1 if CONTROL else 2]:
                running.append(c.spawn("remove", "n3", "--timeout", "40s", at=node))
                time.sleep(0.25)
            until(lambda: len(c.call("Admin/Status")["nodes"]) == 3, "n3 to be removed", 25)
            removed = time.monotonic()
            results = [ended(process) for process in running]
            late = time.monotonic() - removed
            print(
                f"the last command ended {late:.0f} s after the removal:", [(done.code, done.err) for done in results]
            )
            if late > 10:
                return "a command went on waiting for a node that had been removed, until its timeout"


main(scenario)
