#!/usr/bin/env python3
"""An agent with a limited key has a trip of 600 effects. It sends a CheckTurn of 256 calls, whose seen joins 1,024 long views.
All of that is within the limits. It sends the request again at the next node only if it has had no definite answer.
Right: 30 s after the last copy, another namespace can book on 12 new trips. The control's turn has one view."""

import time

from lib import keyed


def trial(cluster):
    cluster.start(3)
    owners = {name: cluster.key(name, "operator", name) for name in "ab"}
    for key in owners.values():
        keyed.Caller(cluster, key).call("SetProvider", name="air")
    key = cluster.key("agent", "agent", "a", "--allow", "claim:air")

    def book(first):
        caller = keyed.Caller(cluster, key)
        for n in range(first, 600, 6):
            caller.book("trip", f"s{n}", "air", b"r")

    keyed.harness.together(book, range(6))
    agent = keyed.Caller(cluster, key)
    needs = [{"token": agent.call("ListEffects", task="trip", limit=1).effects[0].claim.token}]
    attempt = agent.call("Begin", task="trip", step="pay", attempt_id="1", lease_ms=600000).attempt
    views = [
        "9." + ".".join(f"{0x100000 + 300 * (n % 2) + i:x}" for i in range(256))
        for n in range(1 if keyed.CONTROL else 1024)
    ]
    calls = [{"claim": dict(intent={"kind": f"k{n}"}, provider="air", needs=needs, amount=5)} for n in range(256)]
    for node in range(3):
        try:
            keyed.Caller(cluster, key, node).once("CheckTurn", attempt=attempt, seen=",".join(views), calls=calls)
            break
        except keyed.harness.Refused as refusal:
            print(f"copy {node + 1}: {refusal}")
            if not refusal.transient:
                break
        time.sleep(2)
    time.sleep(30)

    def bystander(n):
        try:
            keyed.Caller(cluster, owners["b"], n % 3).book(f"trip-{n}", "s", "air", b"r")
        except keyed.harness.Refused as refusal:
            return str(refusal)

    began = time.monotonic()
    failures = [why for why in keyed.harness.together(bystander, range(12)) if why]
    print(*sorted(set(failures))[:3], sep="\n")
    line = f"{len(failures)} of namespace b's 12 bookings failed from 30 to {30 + time.monotonic() - began:.0f} s after the last of {node + 1} copies"
    return failures or cluster.dead(), f"{line}; {len(cluster.dead())} nodes died"


keyed.main(trial)
