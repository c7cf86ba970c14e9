"""A booking step commits a room, and its worker dies before the step finishes. Another step amends that room in
place: the same nights and amount, as in the capture of a hold. The booking step is retried, reasons again, and asks
for other nights.

Right: the retry is handed the room that still stands, or is refused as DRIFT until it has kept or cancelled it, so
it cannot finish with two rooms. With --control nobody amends."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import CONTROL, check, granted, main, room, standing, why


def story(cluster, api, task):
    stay = room("ann", first=3, end=6)
    token = api.book(api.begin(task, "hotel").attempt, stay, receipt=b"H-1", amount=300, strict=True)
    if not CONTROL:
        api.book(
            api.begin(task, "capture").attempt,
            stay,
            receipt=b"H-1 captured",
            amount=300,
            finish=True,
            follows=dict(token=token, how="SUCCESSION_AMEND"),
        )
    check(len(standing(api, task)) == 1, "one room should stand")
    retry = api.begin(task, "hotel", takeover=True)
    other = api.claim(retry.attempt, room("ann", first=6, end=9), amount=300, strict=True)
    done = (
        granted(other)
        and api.call("Commit", attempt=retry.attempt, token=other.claim.token, receipt=b"H-2", finish=True).finished
    )
    rooms, listed = [c.receipt for c in standing(api, task)], len(api.call("GetTask", task=task).open)
    return len(rooms) == 1, (
        f"the retry inherits {len(retry.inherited)} claims; its other nights are {why(other) or 'granted'}; "
        f"finished: {bool(done)}; rooms that stand: {rooms}; listed: {listed}"
    )


main(story)
