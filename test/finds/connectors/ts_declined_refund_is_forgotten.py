#!/usr/bin/env python3
"""A TypeScript step catches the decline of a refund for a stay in May, books a stay in June, and returns.

The control books nothing after the decline."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, main, need


def scenario(rig):
    rig.shop.declines = lambda call: call["purpose"] == "refund"
    worker = rig.ts("stays", "none" if CONTROL else "june")
    ended = worker.expect("ended")
    print(*worker.said, sep="\n")
    need(worker.expect("refund").get("code") == "not_performed", "the refund was not declined")
    if ended["ok"]:
        return f"the step finished as {ended['result']!r} with its refund never made, and {len(rig.listed())} claims are listed"


main(scenario)
