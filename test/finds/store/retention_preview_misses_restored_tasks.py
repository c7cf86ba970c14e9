"""Just after a restore, `retention set` says that no task would be erased, and the period then erases them all.

--control waits 15 s between the restore and the command."""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, Node, each, main, need, time

TASKS = [f"trip-{n}" for n in range(400)]


def run():
    with Cluster() as first, Cluster() as second:
        each(first.create(partitions=4).book, TASKS)
        time.sleep(12)
        first.must("backup", "--to", first.folder / "backup")
        each(Node.stop, first.nodes)
        second.meet()
        second.must("restore", "--from", first.folder / "backup")
        second.must("release-hold", "--accept-data-loss")
        time.sleep(15 * CONTROL)
        print(said := second.must("retention", "set", "10s", "--yes"))
        foretold = int(need(re.match(r"(\d+) tasks? would be closed", said), "no count")[1])
        time.sleep(10)
        erased = sum(effects is None for effects in each(second.api.effects, TASKS))
        return erased > foretold, f"the command said that {foretold} tasks would be erased, and {erased} were"


main(run)
