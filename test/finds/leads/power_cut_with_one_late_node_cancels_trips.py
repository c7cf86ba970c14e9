#!/usr/bin/env python3
"""Ten rooms must be paid within 40 s, and ten closed tasks are kept for 40 s. All three nodes lose power.

Two boot at once, and the third 50 s later. As the manual says, nothing is served until it is back. That is an outage of the
whole cluster, so it must put deadlines and erasure off. --control: all three boot after 50 s.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, PASSING, Cluster, Refused, main, new_id

PERIOD, OUTAGE = 40, 50


def story(lab):
    c = Cluster(lab, "n").init().shop()
    trips, closed = [f"trip-{n}" for n in range(10)], [f"closed-{n}" for n in range(10)]
    began = time.monotonic()
    for trip, task in zip(trips, closed, strict=False):
        c.must_pay(trip, PERIOD)
        c.book(trip)
        c.book(task)
        c.call("Review/CloseTask", {"task": task, "retentionMs": PERIOD * 1000})
    c.cut_power()
    served, back_at, tries = time.monotonic() - began, time.monotonic() + OUTAGE, 0
    if not CONTROL:
        c.start(0, 1)
    while time.monotonic() < back_at:
        try:
            c.once(
                "Ledger/Begin",
                {"task": trips[tries % 10], "step": "pay", "attemptId": new_id(), "leaseMs": 1000, "takeover": True},
                timeout=2,
            )
            print("the cluster served without its third node, so there was no outage")
            return None
        except Refused as refusal:
            if refusal.code not in PASSING:
                raise
        tries += 1
        time.sleep(0.2)
    c.start(*([0, 1, 2] if CONTROL else [2]))
    began = time.monotonic()
    time.sleep(12)
    cancelled = [t for t in trips if c.closure(t)]
    erased = [t for t in closed if c.erased(t)]
    served += time.monotonic() - began
    print(
        f"all {tries} tries to begin a payment failed during the outage; the cluster has served for at most {served:.0f} s of the {PERIOD}"
    )
    print(c.cli("task", "history", (cancelled or trips)[0]).stdout)
    if served > PERIOD - 10:
        raise RuntimeError("the machine is too slow to tell")
    if cancelled or erased:
        return f"after {served:.0f} s of service, {len(cancelled)} of 10 trips are cancelled and {len(erased)} of 10 tasks are erased, with {PERIOD} s allowed"


main(story)
