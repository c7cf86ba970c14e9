"""A provider's only worker polls as one of 0.1.0 does, and so cannot say that a swap's new room is still pending.

Right: the old room is not cancelled for one that may yet fail. In the control the worker knows of pending effects."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import rig


def scenario(control):
    with rig.cluster() as (_nodes, api):
        task = rig.new_id()
        api.must("SetProvider", name="lodge", pending_check_ms=1000)
        attempt = api.begin(task, "book")
        old = api.book(attempt, "lodging", provider="lodge")
        swaps = dict(token=old, how="SUCCESSION_SWAP")
        new = api.grant(attempt, "lodging", provider="lodge", request=rig.b64(b"suite"), follows=swaps)
        api.once("Commit", attempt=attempt, token=new, receipt=rig.b64(b"accepted"), pending=True)
        checks, ends = 0, time.monotonic() + 15
        while time.monotonic() < ends:
            polled = api.must("PollChores", provider="lodge", wait_ms=1000, heeds_search_only=control)
            for chore in polled.get("chores", []):
                if chore["claim"]["token"] == old:
                    return True, "the old room is being cancelled, and the new one is still pending at its provider"
                found = dict(task=task, token=new, chore_id=chore["id"], outcome="OUTCOME_EXISTS", pending=control)
                api.must("Settle", findings=[dict(found, receipt=rig.b64(b"accepted"))])
                api.once("Resolve", attempt=attempt, token=new, resolution="RESOLUTION_ADOPT")
                checks += 1
        if not checks:
            raise rig.RigBroke("the new room was never checked")
        return False, "the old room stands"


rig.main(__doc__, scenario)
