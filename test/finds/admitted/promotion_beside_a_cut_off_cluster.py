#!/usr/bin/env python3
"""VA1: a standby is promoted and released while its first cluster, which the operator cannot reach, still serves.

Right: only one of them grants a task's room. In the control the promotion reaches the first cluster, with `--from`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "leads" / "lib"))
from rig import CONTROL, Cluster, Refused, main


def story(lab):
    first, second = Cluster(lab, "a", nodes=1).init().shop(), Cluster(lab, "b", nodes=1)
    second.stand_by(first).follow(first).terminate()
    second.promote(*(["--from", first.addr] if CONTROL else []))
    second.release()
    at_second = second.book("trip")
    try:
        attempt = first.once("Ledger/Begin", {"task": "trip", "step": "stay", "attemptId": "cut-off"})["attempt"]
        at_first = first.claim(attempt)["claim"]["token"]
    except Refused as refusal:
        if "MOVED" not in refusal.message:
            raise
        return None
    return f"both clusters grant the room: {at_first} and {at_second}"


main(story)
