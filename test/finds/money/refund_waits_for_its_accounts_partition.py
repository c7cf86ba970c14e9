#!/usr/bin/env python3
"""Six nodes. Two are killed, so that a card's partition is down and the trips' is up. Refunds must go on.
One trip's charge is older than the rule that makes the card compulsory. Another's named the card and no currency, and its refund names "usd".

--control makes both charges after the rule, in "usd"."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Provider, Task, intent, main, need, refusal_of
from routes import layout, names_in


def case(cluster):
    bank, payment, known = Provider(cluster, "bank"), intent("payment"), layout(cluster)
    routes = known["routes"]
    victims = set(routes[0]["replicas"][:2])
    names = names_in(routes, next(i for i, route in enumerate(routes) if len(victims & set(route["replicas"])) < 2))
    card, older, bare = (
        cluster.account(next(names_in(routes, 0)), 1000),
        Task(cluster, next(names)),
        Task(cluster, next(names)),
    )
    rule = "account", "require", "--provider", "bank", "--account", card
    if CONTROL:
        cluster.command(*rule)
    older.do(bank, payment, "charge", 300)
    bare.do(bank, payment, "charge", 300, accounts=[card], currency="usd" if CONTROL else None)
    if not CONTROL:
        cluster.command(*rule)
    addrs = {member["addr"] for member in known["members"] if member["id"] in victims}
    for node in cluster.nodes:
        if node["addr"] in addrs:
            cluster.kill(node)
            cluster.addrs.remove(node["addr"])
    need(len(cluster.addrs) == 4 and older.standing(), "two nodes should be down, and the trips' partition up")
    wrong = []
    for what, trip in ("older than the rule", older), ("with no currency", bare):
        if refusal := refusal_of(lambda: trip.do(bank, payment, "refund", 80, key="return-1")):
            wrong.append(f"after 20 s the refund of the charge {what} is {refusal}")
    return wrong


main(case, nodes=6)
