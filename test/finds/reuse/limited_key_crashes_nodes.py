#!/usr/bin/env python3
"""Hotel agents, whose key is limited to hotels, list one trip of 150 flights over JSON, at all three nodes.
Right: no node dies. In the control their key is not limited."""

import time

from lib import keyed


def trial(cluster):
    cluster.start(3)
    owner = cluster.key("owner", "operator", "a")
    hotel = cluster.key(
        "hotel", "agent", "a", "--allow", "all" if keyed.CONTROL else "claim,amend,cancel,chores:hotels"
    )
    booker, lists = keyed.Caller(cluster, owner), []
    booker.call("SetProvider", name="air")
    for n in range(150):
        booker.book("trip", f"s{n}", "air", b"r" * 100)
    callers = [keyed.Caller(cluster, hotel, n % 3) for n in range(9)]
    began = time.monotonic()
    jobs = [lambda c=c: lists.append(len(c.raw("ListEffects", b'{"task":"trip"}'))) for c in callers]
    keyed.repeat(jobs, 30, lambda: len(cluster.dead()) > 1)
    dead = cluster.dead()
    keyed.harness.check(len(lists) > 200 or dead, f"only {len(lists)} lists")
    for n in dead:
        print(f"n{n}:", cluster.last_words(n))
    return dead, f"{len(dead)} of 3 nodes died in {time.monotonic() - began:.1f} s and {len(lists)} lists"


keyed.main(trial)
