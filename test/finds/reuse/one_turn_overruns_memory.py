#!/usr/bin/env python3
"""A node has --memory 512MiB, and a trip of 1,000 seats. An agent checks a turn of 256 charges, each of which needs the seats.
That request has 35 KB, and is then sent eight times at once. Right: the node's peak memory stays within its limit. The control's turn has two charges."""

import json
import re
from pathlib import Path

from lib import keyed

LIMIT_MIB = 512


def trial(cluster):
    cluster.start(1, "--memory", f"{LIMIT_MIB}MiB")
    keyed.Caller(cluster, cluster.key("owner", "operator", "a")).call("SetProvider", name="air")
    key = cluster.key("agent", "agent", "a", "--allow", "claim:air")

    def book(first):
        caller = keyed.Caller(cluster, key)
        for n in range(first, 1000, 6):
            caller.book("trip", f"s{n}", "air", b"r")

    def peak():
        return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{cluster.nodes[0].pid}/status").read_text())[1]) >> 10

    keyed.harness.together(book, range(6))
    agent = keyed.Caller(cluster, key)
    attempt = agent.call("Begin", task="trip", step="pay", attempt_id="1", lease_ms=600000).attempt
    charge = dict(provider="air", needs=[{"intent": {"kind": "seat"}}], amount=5)
    calls = [
        {"claim": charge | {"intent": {"kind": "payment", "subject": f"p{n}"}}}
        for n in range(2 if keyed.CONTROL else 256)
    ]
    request, before = json.dumps(keyed.harness.encode({"attempt": attempt, "calls": calls})).encode(), peak()

    def send(_):
        try:
            return len(keyed.Caller(cluster, key).raw("CheckTurn", request))
        except keyed.harness.Refused as refusal:
            return str(refusal)[:100]

    print("one copy:", send(0), "; peak", "unknown" if cluster.dead() else peak())
    print("eight at once:", *set(keyed.harness.together(send, range(8))))
    if cluster.dead():
        return True, "the node died: " + cluster.last_words(0)
    return (
        peak() > LIMIT_MIB,
        f"requests of {len(request)} bytes took the node's peak from {before} to {peak()} MiB; its limit is {LIMIT_MIB}",
    )


keyed.main(trial)
