#!/usr/bin/env python3
"""A Go step notes its choice of the Harbour, and pauses for an approval. Another worker, which would choose the Ritz, runs it with the yes.

The control stores the choice with Revise."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, main, need


def scenario(rig):
    how = "revise" if CONTROL else "note"
    approval = need(rig.go("noted", how, "Harbour", "").expect("asked")["approval"], "there was no approval")
    print(rig.go("noted", how, "Ritz", approval).expect("ended"))
    rooms = need([room["what"] for room in rig.shop.standing("trip", "book")], "nothing was booked")
    if rooms != ["Harbour"]:
        return f"the person approved the Harbour, and that yes booked {rooms}"


main(scenario)
