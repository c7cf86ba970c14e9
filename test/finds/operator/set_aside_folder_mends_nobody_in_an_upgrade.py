"""O715. J16 again. Before the upgrade from the first release, one node has a bad bit in its first block of keys, and the other two in
their second. Every booking must be readable, since the first node has those records. --control: its bit is in a later block."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "admitted"))
from lib.damage import FIRST, SAVE_SECONDS, flip_in_keys, readable, release
from lib.rig import CONTROL, Lab, book_all, eventually, main, waits_for, within


def scenario(binary):
    with Lab(binary) as cluster:
        tasks = [f"{n}/neighbour" for n in range(1200)]
        book_all(cluster.found(partitions=1, binary=release(FIRST) / "bin/intentledger"), tasks, 2000)
        time.sleep(SAVE_SECONDS)
        cluster.stop()
        for node, place in zip(cluster.nodes, [0.8 if CONTROL else 0, 0.27, 0.27], strict=True):
            flip_in_keys(node, b"/neighbour", place)
        cluster.start(binary=binary)
        eventually(lambda: all(cluster.status(node) for node in cluster.nodes), "the nodes to migrate", 40)
        api = cluster.api()
        if not within(15, lambda: all(readable(api, task) for task in tasks[::10])):
            return f"15 s after the upgrade the bookings cannot be read: {waits_for(cluster)}"


main(scenario)
