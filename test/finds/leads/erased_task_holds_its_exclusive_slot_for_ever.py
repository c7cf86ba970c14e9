#!/usr/bin/env python3
"""A task rents locker 7, an exclusive slot with no span. The namespace's retention period then erases the task, and the locker is given back.

Some command must free the slot for the next customer, or the task must not have been erased. --control: there is no period.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, Refused, main

LOCKER = {"intent": {"kind": "locker", "subject": "7"}, "exclusive": True}


def story(lab):
    c = Cluster(lab, "n").init().shop()
    if not CONTROL:
        c.call("Review/SetRetention", {"retention": {"periodMs": 5000}})
    token, end = c.book("ann", **LOCKER), time.monotonic() + 40
    while not CONTROL and not c.erased("ann") and time.monotonic() < end:
        time.sleep(1)
    try:
        c.call("Ledger/Report", {"task": "ann", "token": token, "outcome": "REPORT_ENDED"})
    except Refused as refusal:
        print("the provider's report:", refusal)
    for command in (
        ["settle", "ann", token, "--outcome", "ended", "--note", "given back"],
        ["task", "close", "ann", "--keep", "--release-accounts", "--no-wait"],
        ["task", "close", "ann", "--keep", "--release-accounts", "--no-wait", "--retention", "1ms", "--shorten"],
    ):
        done = c.cli(*command, check=False)
        print(*command, "->", done.returncode, (done.stdout + done.stderr).strip())
    time.sleep(3)
    try:
        c.book("bob", **LOCKER)
    except Refused as refusal:
        if not refusal.message.startswith("CONFLICT"):
            raise
        return f"nothing frees the slot: {refusal.message}"


main(story)
