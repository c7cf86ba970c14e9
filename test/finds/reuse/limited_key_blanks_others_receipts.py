#!/usr/bin/env python3
"""A hotel agent, whose key is limited to hotels, and an agent with a full key list one trip of 150 flights over JSON.
Right: the full key is shown every request and receipt. In the control both keys are full."""

from functools import partial

from collections import Counter

from lib import keyed

PAYLOAD = b"r" * 100


def trial(cluster):
    cluster.start(1)
    owner, full = cluster.key("owner", "operator", "a"), cluster.key("full", "agent", "a", "--allow", "all")
    hotel = cluster.key(
        "hotel", "agent", "a", "--allow", "all" if keyed.CONTROL else "claim,amend,cancel,chores:hotels"
    )
    keyed.Caller(cluster, owner).call("SetProvider", name="air")
    booker, seen = keyed.Caller(cluster, full), Counter()
    for n in range(150):
        booker.book("trip", f"s{n}", "air", PAYLOAD)

    def judged(caller):
        claims = [effect.claim for effect in caller.once("ListEffects", task="trip").effects]
        seen["lists"] += 1
        seen["wrong"] += any(claim.request != PAYLOAD or claim.receipt != PAYLOAD for claim in claims)

    jobs = [partial(judged, keyed.Caller(cluster, full)) for _ in range(4)]
    jobs += [partial(keyed.Caller(cluster, hotel).raw, "ListEffects", b'{"task":"trip"}') for _ in range(4)]
    keyed.repeat(jobs, 10, cluster.dead)
    keyed.harness.check(seen["lists"] > 50 or cluster.dead(), f"too few lists: {seen}")
    line = f"{seen['wrong']} of the full key's {seen['lists']} lists lacked requests and receipts; {len(cluster.dead())} nodes died"
    return seen["wrong"] or cluster.dead(), line


keyed.main(trial)
