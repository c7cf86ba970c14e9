"""Every node loses its copy of one task's request, and the parity that could mend it.

Right: that task is unavailable, and the partition's other tasks are served. Wrong: none is.
--control: one node keeps its copy."""

import time

from lib.damage import SAVE_SECONDS, lose_record, readable
from lib.rig import CONTROL, Lab, book_all, eventually, main, waits_for, within


def scenario(binary):
    with Lab(binary) as cluster:
        api = cluster.found(partitions=1)
        requests = book_all(api, [f"trip-{n}" for n in range(20)], 100_000)
        time.sleep(SAVE_SECONDS)
        cluster.stop()
        for node in cluster.nodes[1:] if CONTROL else cluster.nodes:
            lose_record(node, requests["trip-0"])
        cluster.start()
        eventually(lambda: all("damage" in "".join(cluster.said(node)) for node in cluster.nodes[1:]), "the scrub", 30)
        if not within(15, lambda: any(readable(api, task) for task in ("trip-7", "trip-19"))):
            return f"undamaged tasks were unavailable for 15 s: {waits_for(cluster)}"


main(scenario)
