"""Single bits flip in a table of keys of the first release, on several nodes, and then the cluster is upgraded.

With --marks, two nodes have one in the table's first block, and set their whole folders aside. Otherwise all three have
one, each in another block of keys, and each has a hole over the whole partition.

Right: every booking can be read, since each record has a good copy. --control: only one node is damaged."""

import sys
import time

from lib.damage import FIRST, SAVE_SECONDS, flip_in_keys, readable, release
from lib.rig import CONTROL, Lab, book_all, eventually, main, waits_for, within

PLACES = [0, 0] if "--marks" in sys.argv else [0.3, 0.55, 0.8]


def scenario(binary):
    with Lab(binary) as cluster:
        tasks = [f"{n}/neighbour" for n in range(600)]
        book_all(cluster.found(partitions=1, binary=release(FIRST) / "bin/intentledger"), tasks, 2000)
        time.sleep(SAVE_SECONDS)
        cluster.stop()
        for node, place in zip(cluster.nodes, PLACES[:1] if CONTROL else PLACES, strict=False):
            flip_in_keys(node, b"/neighbour", place)
        cluster.start(binary=binary)
        eventually(lambda: all(cluster.status(node) for node in cluster.nodes), "the nodes to migrate", 40)
        api = cluster.api()
        if not within(15, lambda: all(readable(api, task) for task in tasks[::10])):
            return f"15 s after the upgrade the bookings cannot be read: {waits_for(cluster)}"


main(scenario)
