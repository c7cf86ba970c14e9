#!/usr/bin/env python3
"""A feed keeps 25 s. Its reader is away while a task pays 400 and is erased. The ledger is switched.

Well within the 25 s, the operator raises --keep to an hour. The reader must then get the entry, and spending must count it.
--shorter: the feed keeps an hour, and is cut to 1 s. The erased task's events must then go. --control: no switch.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from pair import CONTROL, Cluster, main, wait_for

SHORTER = "--shorter" in sys.argv


def story(lab):
    first, second = Cluster(lab, "a"), Cluster(lab, "b")
    first.init().cli("provider", "set", "hotel")
    first.cli("feed", "--keep", "1h" if SHORTER else "25s")
    second.stand_by(first).follow(first)
    cursor = first.call("Review/ReadFeed", {"cursor": "now"})["cursor"]
    time.sleep(3)
    since, began = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), time.monotonic()
    first.book("trip", amount=400)
    first.cli("task", "close", "trip", "--keep", "--retention", "1s")
    wait_for(lambda: first.erased("trip"), "the erasure")
    ledger = first
    if not CONTROL:
        second.switch_from(first)
        ledger = second
    ledger.cli("feed", "--keep", "1s" if SHORTER else "1h")
    if time.monotonic() - began > 20:
        raise RuntimeError("the machine is too slow to tell")
    print("spending at once:", ledger.cli("spending", "--from", since).stdout)
    time.sleep(began + 35 - time.monotonic())
    events, page = [], {"cursor": cursor}
    while not page.get("caughtUp"):
        page = ledger.call("Review/ReadFeed", {"cursor": page["cursor"], "waitMs": 100})
        events += page.get("events", [])
    print("the reader gets:", [(e["kind"], e.get("reason") or e.get("paid")) for e in events])
    spending = ledger.cli("spending", "--from", since)
    print("spending now:", spending.stdout, spending.stderr)
    paid = [e for e in events if e.get("paid") == "400"]
    if SHORTER:
        return (
            paid
            and f"with --keep 1s, the erased task's token {paid[0]['token']} and its amount are still served 30 s later"
        )
    if not paid or "400" not in spending.stdout:
        return "the feed keeps an hour, but an entry of 400 that is 35 s old has gone for good from the feed and from spending"


main(story)
