"""Python SDK: a factory makes two tools from data that is read at run time, and one passes for the other.

An attempt books economy and fails, and its retry chooses business. They give no amount and no `request`.

Right: the retry is refused, or business stands. In the control each tool has a name of its own."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk()
import intentledger as il

CABINS = json.loads('["economy", "business"]')
seats = []


def tool_for(cabin):
    def book(grant, flight: str):
        seats.append(cabin)
        return grant.token

    if rig.CONTROL:
        book.__name__ = f"book_{cabin}"
    return il.protect(provider="airline", intent=il.Intent("flight"))(book)


def scenario():
    with rig.Cluster():
        ledger = il.Ledger()
        ledger.set_provider(il.Provider("airline"))
        with ledger.begin("trip", "book"):
            tool_for(CABINS[0])("TP 101")
        try:
            ledger.run("trip", "book", lambda _: tool_for(CABINS[1])("TP 101"))
        except il.Differs:
            return None
    return seats != ["business"] and f"business was told done, and the airline has {seats}"


rig.main(scenario)
