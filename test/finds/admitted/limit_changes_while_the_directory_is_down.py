#!/usr/bin/env python3
"""F206. Limits are raised while the directory's node is down.

Each limit that has changed must have a record. --control: that node stays up, and each change must have just one.
"""

import contextlib
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "leads" / "lib"))
from rig import CONTROL, Cluster, Refused, main


def story(lab):
    c = Cluster(lab, "n", nodes=2).init()
    cards = [f"card/{n}" for n in range(6)]
    for card in cards:
        c.call("Review/SetAccount", {"name": card, "limit": 1000, "currency": "eur"})
    status = c.call("Admin/Status")
    addrs = {n["member"]["id"]: n["member"]["addr"] for n in status["nodes"]}
    keeper = c.addrs.index(addrs[status["directory"]["leader"]])
    if not CONTROL:
        c.kill(keeper, how=signal.SIGTERM)
    for card in cards:
        with contextlib.suppress(Refused):
            raised = {"name": card, "limit": 9000, "currency": "eur", "version": 1}
            c.once("Review/SetAccount", raised, c.addrs[1 - keeper], timeout=1)
    if not CONTROL:
        c.kill(1 - keeper)
        c.start()
    records = c.call("Admin/ListAudit")["records"]
    for card in cards:
        limit = c.call("Review/GetAccount", {"name": card})["account"]["limit"]
        changes = [r["change"] for r in records if r["subject"] == card]
        if limit not in changes[-1] or (CONTROL and len(changes) != 2):
            return f"{card} has the limit {limit}, and the records {changes}"


main(story)
