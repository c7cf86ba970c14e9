#!/usr/bin/env python3
"""An agent with a limited key books a room. It then claims a charge with the room in priced_on, and leaves needs out.
It sends that once, and again at the next node only if it has had no definite answer, as the protocol says.
Right: the claim gets a definite answer, and no node dies. The control's claim also has the need."""

import time

from lib import keyed


def trial(cluster):
    cluster.start(3)
    keyed.Caller(cluster, cluster.key("owner", "operator", "a")).call("SetProvider", name="hotels")
    key = cluster.key("agent", "agent", "a", "--allow", "claim:hotels")
    agent = keyed.Caller(cluster, key)
    agent.book("trip", "room", "hotels", b"ritz")
    room = agent.call("ListEffects", task="trip").effects[0].claim
    attempt = agent.call("Begin", task="trip", step="pay", attempt_id="1", lease_ms=60000).attempt
    claim = dict(
        attempt=attempt, claim_id="1", intent={"kind": "payment"}, provider="hotels", priced_on=[{"token": room.token}]
    )
    if keyed.CONTROL:
        claim["needs"] = [{"token": room.token}]
    answer = None
    for node in range(3):
        try:
            answer = f"granted: {keyed.Caller(cluster, key, node).once('Claim', **claim).granted}"
        except keyed.harness.Refused as refusal:
            answer = None if refusal.transient else refusal.why
        time.sleep(2)
        print(f"copy {node + 1}: answer {answer}, dead nodes {cluster.dead()}")
        if answer or len(cluster.dead()) > 1:
            break
    for n in cluster.dead():
        print(f"n{n}:", cluster.last_words(n))
    keyed.harness.check(answer or cluster.dead(), "no answer, though no node died")
    return (
        cluster.dead(),
        f"{len(cluster.dead())} of 3 nodes died after {node + 1} copies of one claim; its answer: {answer}",
    )


keyed.main(trial)
