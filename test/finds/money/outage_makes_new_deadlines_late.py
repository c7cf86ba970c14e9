#!/usr/bin/env python3
"""12,000 tasks of one partition are closed with a retention of two minutes, and the whole cluster is then down until that has passed by the clock.
Once it is back, a new trip gets a deadline of 3 s, and misses it. It must be listed a few seconds later.

--control closes 100 tasks."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Provider, Task, eventually, intent, main, need
from routes import layout, names_in


def case(cluster):
    hotel, names, began = Provider(cluster, "hotel"), names_in(layout(cluster)["routes"], 0), time.monotonic()
    with ThreadPoolExecutor(48) as pool:
        list(
            pool.map(
                lambda name: cluster.call("CloseTask", task=name, retentionMs=120_000),
                list(itertools.islice(names, 100 if CONTROL else 12_000)),
            )
        )
    need(time.monotonic() - began < 60, "closing took too long")
    time.sleep(12)
    for node in cluster.nodes:
        cluster.kill(node)
    time.sleep(110)
    for node in cluster.nodes:
        cluster.restart(node)
    time.sleep(10)
    trip = Task(cluster, next(names))
    trip.do(hotel, intent("lodging"), "book", 300)
    cluster.call("SetTask", task=trip.name, deadline={"requires": [intent("payment")], "withinMs": 3000})
    due = time.monotonic() + 3
    eventually(lambda: trip.listed() or time.monotonic() > due + 80, "the listing", 90)
    print(f"listed {(late := time.monotonic() - due):.0f} s after its deadline")
    if late > 30:
        return [f"a deadline that was set after the outage was acted on {late:.0f} s late"]


main(case)
