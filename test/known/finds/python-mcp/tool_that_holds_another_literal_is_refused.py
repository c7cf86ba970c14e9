"""Python SDK: a tool is made for each run around a model's name, and the retry falls back to another model.

Right: the equal retry is handed the room. In the control it has the same model."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk()
import intentledger as il


def tool_for(model):
    @il.protect(provider="inn", intent=il.Intent("lodging"))
    def book(grant, hotel):
        print(model, "books the", hotel)
        return grant.token

    return book


def scenario():
    with rig.Cluster():
        ledger = il.Ledger()
        ledger.set_provider(il.Provider("inn"))
        with ledger.begin("trip", "book"):
            tool_for("large")("Harbour")
        try:
            ledger.run("trip", "book", lambda _: tool_for("large" if rig.CONTROL else "small")("Harbour"))
        except il.Differs as refusal:
            return f"an equal retry is refused: {refusal}"


rig.main(scenario)
