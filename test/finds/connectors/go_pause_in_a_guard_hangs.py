#!/usr/bin/env python3
"""A Go step asks for an approval in its charge's Before.

The control asks just before the charge."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Broken, main, need


def scenario(rig):
    worker = rig.go("ask", "outside" if CONTROL else "guard")
    worker.expect("asking")
    if returned := worker.hear("returned", 20):
        print(returned)
        return None
    need(worker.process.poll() is None, f"the worker ended: {worker.log.read_text()}")
    try:
        retry = rig.api("Begin", task="trip", step="pay", attempt_id="retry", lease_ms=5000)
    except Broken as refusal:
        retry = str(refusal)[:140]
    return f"Pause has not returned after 20 s, and a retry gets {retry}"


main(scenario)
