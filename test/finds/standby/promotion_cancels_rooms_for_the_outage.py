#!/usr/bin/env python3
"""A room must be paid within 30 s, or its trip is cancelled. The whole first cluster dies 2 s later, and stays down for 35 s.

The standby is promoted and released. No worker could have paid meanwhile, so the deadline must be put off.
--switch: the first cluster comes back, and is then switched as planned. --control: it comes back, and stays.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from pair import CONTROL, Cluster, Refused, main


def story(lab):
    first, second = Cluster(lab, "a"), Cluster(lab, "b")
    first.init().cli("provider", "set", "hotel")
    first.cli("provider", "set", "bank")
    second.stand_by(first).follow(first)
    began = time.monotonic()
    first.call(
        "Ledger/SetTask",
        {
            "task": "trip",
            "deadline": {"requires": [{"kind": "payment"}], "withinMs": 30000, "otherwise": "OVERDUE_CANCEL"},
        },
    )
    first.book("trip")
    second.await_copy()
    time.sleep(1)
    first.kill()
    served = time.monotonic() - began
    time.sleep(35)
    ledger = first
    if CONTROL or "--switch" in sys.argv:
        first.start()
        first.call("Ledger/GetTask", {"task": "trip"})
        began = time.monotonic()
        if not CONTROL:
            second.switch_from(first)
            ledger = second
    else:
        second.promote()
        second.release()
        ledger, began = second, time.monotonic()
    time.sleep(5)
    served += time.monotonic() - began
    chores = ledger.call("Ledger/PollChores", {"provider": "hotel", "waitMs": 500}).get("chores", [])
    print(f"some cluster has served for {served:.0f} s of the 30; chores: {[c['kind'] for c in chores]}")
    print(ledger.cli("task", "history", "trip").stdout)
    if served > 22:
        raise RuntimeError("the machine is too slow to tell")
    try:
        ledger.book("trip", "pay", kind="payment", provider="bank")
    except Refused as refusal:
        if not refusal.message.startswith("CLOSED"):
            raise
        return f"after {served:.0f} s of service, a deadline of 30 s has closed the trip and cancels its room: {refusal.message[:120]}"


main(story)
