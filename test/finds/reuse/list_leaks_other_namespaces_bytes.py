#!/usr/bin/env python3
"""Namespace a lists its own trip of 900 flights in binary Protobuf, with a full key and a key that is limited to hotels.
Namespace b lists its own trip of 60 payments. Right: no answer to a holds any of b's bytes. In the control a's keys are both full."""

from functools import partial

import re
from collections import Counter

from lib import keyed

SECRET = b"card-of-namespace-b;"
LIST_TRIP = b"\x0a\x04trip"  # ListEffectsRequest{task: "trip"}


def trial(cluster):
    cluster.start(1)
    a, b = cluster.key("a", "operator", "a"), cluster.key("b", "operator", "b")
    hotel = cluster.key(
        "hotel", "agent", "a", "--allow", "all" if keyed.CONTROL else "claim,amend,cancel,chores:hotels"
    )
    for key, provider, count, payload in (a, "air", 900, b"r" * 60), (b, "bank", 60, SECRET * 100):
        keyed.Caller(cluster, key).call("SetProvider", name=provider)

        def book(first):
            caller = keyed.Caller(cluster, key)
            for n in range(first, count, 6):
                caller.book("trip", f"s{n}", provider, payload)

        keyed.harness.together(book, range(6))
    seen, samples = Counter(), []

    def judged(caller):
        answer = caller.raw("ListEffects", LIST_TRIP, "proto")
        seen["lists"] += 1
        if SECRET in answer:
            seen["leaks"] += 1
            seen["bytes"] += len(SECRET) * answer.count(SECRET)
            samples.append(answer[: answer.index(SECRET) + 2 * len(SECRET)][-130:])

    jobs = [partial(judged, keyed.Caller(cluster, key)) for key in (a, hotel) for _ in range(4)]
    jobs += [partial(keyed.Caller(cluster, b).raw, "ListEffects", LIST_TRIP, "proto") for _ in range(6)]
    restarts = 0
    for _ in range(6):
        keyed.repeat(jobs, 5, lambda: seen["leaks"] >= 10 or cluster.dead())
        if cluster.dead():
            print(cluster.last_words(0))
            cluster.nodes[0], restarts = cluster.spawn(0), restarts + 1
    keyed.harness.check(seen["lists"] > 200 or seen["leaks"], f"too few lists: {seen}")
    for sample in samples[:1]:
        print("a was sent:", re.sub(rb"[^ -~]", b".", sample).decode())
    return seen[
        "leaks"
    ], f"{seen['leaks']} of {seen['lists']} answers to a held b's payloads, {seen['bytes']} bytes; {restarts} crashes"


keyed.main(trial)
