"""Observe-only: another tool's call with equal arguments is counted as a repeat, though protection refuses it.

`hold_room` and then `book_room` are called with the same arguments for one slot, once protected and once observed.

Right (K96): the observer's verdict is protection's. In the control both calls are `hold_room`'s."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk()
import intentledger as il


@il.protect(provider="inn", intent=il.Intent("lodging"))
def hold_room(grant, hotel):
    return "held"


@il.protect(provider="inn", intent=il.Intent("lodging"))
def book_room(grant, hotel):
    return "booked"


def verdict(ledger, task):
    ledger.run(task, "first", lambda _: hold_room("Harbour"))
    try:
        ledger.run(task, "second", lambda _: (hold_room if rig.CONTROL else book_room)("Harbour"))
    except il.Differs:
        return "differs"
    return "repeat"


def scenario():
    with rig.Cluster():
        ledger, observer = il.Ledger(), il.Ledger(observe_only=True)
        ledger.set_provider(il.Provider("inn"))
        protected = verdict(ledger, "protected")
        verdict(observer, "observed")
        rig.need(rig.until(lambda: sum(observer.observed.values()) == 2, 30), "the calls were not counted")
    return not observer.observed.get(protected) and f"protection says {protected}, the observer {observer.observed}"


rig.main(scenario)
