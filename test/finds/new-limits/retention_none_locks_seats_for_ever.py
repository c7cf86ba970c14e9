"""U606. A namespace has a period, and states that tickets' spans are no time. A closed task holds tickets 20,000 to 20,002,
and rightly stays. The operator stops the namespace's period with `retention set none`. That must not erase the task,
whose tickets nobody could then free. --control: the period is not stopped."""

import time

from desk import CONTROL, Cluster, Refused, main

TICKETS = {"intent": {"kind": "tickets", "subject": "gala", "span": {"from": 20000, "to": 20002}}, "exclusive": True}


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.tool("retention", "set", "90d", "--span", "tickets=no-time", "--yes")
    cluster.book("trip", **TICKETS)
    time.sleep(2)
    assert "NOT erased" in cluster.tool("task", "close", "trip", "--keep", "--retention", "8s").stdout
    if not CONTROL:
        cluster.tool("retention", "set", "none")
    time.sleep(16)
    erased = cluster.erased("trip")
    cluster.tool("task", "close", "trip", "--keep", "--retention", "8s", "--release-accounts")
    time.sleep(2)
    try:
        cluster.claim(cluster.begin("other", "buy"), **TICKETS)
    except Refused as refusal:
        assert erased, refusal
        return f"the task was erased, and its tickets cannot be freed: {refusal}"


main(story)
