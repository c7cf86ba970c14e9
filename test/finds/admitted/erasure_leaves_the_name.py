#!/usr/bin/env python3
"""VD2. A task that is named after its customer is erased. Its name must no longer be listed."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "leads" / "lib"))
from rig import Cluster, main, wait_for


def story(lab):
    c = Cluster(lab, "n", nodes=1).init().shop()
    c.book("trip-of-ann-okafor")
    c.cli("task", "close", "trip-of-ann-okafor", "--keep", "--retention", "1ms")
    wait_for(lambda: c.erased("trip-of-ann-okafor"), "the tombstone")
    if "okafor" in c.cli("task", "list", check=False).stdout:
        return "task list shows the erased task's name"


main(story)
