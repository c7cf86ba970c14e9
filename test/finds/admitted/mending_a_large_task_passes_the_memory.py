"""A task of 150 MB has one damaged record on each node of 256 MiB, and each node has lost another.

Right: the nodes mend it within --memory. Wrong: they wait for more, or take it.
--control: only one node is damaged."""

import os
import re
import time
from pathlib import Path

from lib.damage import SAVE_SECONDS, lose_record, readable
from lib.rig import CONTROL, Lab, check, eventually, main, room, waits_for, within

LIMIT_MIB, EFFECTS, REQUEST_BYTES = 256, 1500, 100_000


def peak_mib(node):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]) // 1024


def scenario(binary):
    with Lab(binary, flags=["--memory", f"{LIMIT_MIB}MiB"]) as cluster:
        api, requests = cluster.found(partitions=1), [os.urandom(REQUEST_BYTES) for _ in range(EFFECTS)]
        for n, request in enumerate(requests):
            api.book(api.begin("trip").attempt, room(f"guest {n}"), request=request, finish=True)
        time.sleep(SAVE_SECONDS)
        check(max(map(peak_mib, cluster.nodes)) <= LIMIT_MIB, "a node passed its memory before any damage")
        cluster.stop()
        damaged = cluster.nodes[:1] if CONTROL else cluster.nodes
        for node, request in zip(damaged, requests[200::400], strict=False):
            lose_record(node, request)
        cluster.start()
        eventually(lambda: all("has holes" in "".join(cluster.said(node)) for node in damaged), "the scrub", 60)
        if within(30, lambda: "more --memory" in waits_for(cluster) or readable(api, "trip")) and not within(
            15, lambda: readable(api, "trip")
        ):
            return f"the task cannot be read, and the nodes wait for {waits_for(cluster)}"
        cluster.await_whole(60)
        eventually(lambda: readable(api, "trip"), "the task to be read")
        if (peak := max(map(peak_mib, cluster.nodes))) > LIMIT_MIB:
            return f"a node of {LIMIT_MIB} MiB took {peak} MiB to mend the task"


main(scenario)
