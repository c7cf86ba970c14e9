"""A close that cancels changes events that were read before it: they now say that the claim was search_only when it fell in doubt.

The control's close keeps."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain

ROOM = dict(kind="lodging", subject="ann", span={"from": 1, "to": 3})


def scenario(api):
    attempt = api.begin("trip", "book")
    token = api.claim(attempt, ROOM, 100)["claim"]["token"]
    api.must("Fail", attempt=attempt, token=token)
    api.must("Commit", attempt=attempt, token=token, receipt="b2s=", finish=True)
    before = api.must("Review/GetHistory", task="trip")["events"]
    api.must("Review/CloseTask", task="trip", cancel=not plain.CONTROL, note="over")
    after = api.must("Review/GetHistory", task="trip")["events"]
    changed = [
        (a["id"], {k: v for k, v in b["claim"].items() if a["claim"].get(k) != v})
        for a, b in zip(before, after, strict=False)
        if a != b
    ]
    return changed, f"events that changed after they were read: {changed}"


plain.main(scenario)
