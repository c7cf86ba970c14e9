"""An effect is imported for a step, which then runs with an input and finishes. Another job with the same names and
another input must be CONFLICT, and not be told "done" with the first one's result.

The control leaves the import out."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain


def scenario(api):
    if not plain.CONTROL:
        api.must(
            "Review/Import",
            task="order-1",
            step="pay",
            intent=plain.intent("payment"),
            provider="inn",
            amount=300,
            receipt=plain.encoded("ch_1"),
            note="moved in",
        )
    north = api.begin("order-1", "pay", input=plain.encoded('{"shop":"north"}'))
    answer = api.claim(north, plain.intent("payment"), 300, "CHARGE")
    if answer.get("granted"):
        api.must("Commit", attempt=north, token=answer["claim"]["token"])
    api.must("Finish", attempt=north, result=plain.encoded("north has paid"))
    south = plain.gist(api.try_begin("order-1", "pay", input=plain.encoded('{"shop":"south"}')))
    return south != "CONFLICT", f"the other job was told {south}"


plain.main(scenario)
