"""A step books a room, cancels it, journals a plan of 70 KB, books another room and finishes. The first hotel then
reports that the cancellation has failed, so that room stands as a DUPLICATE. The second hotel ends its booking, so
the step is UNDONE, and is reopened.

Right: "The new attempt inherits the step's claims that still hold a slot", so it is handed the first room. With
--control the plan has 7 KB."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import CONTROL, cancel, check, main, report, room


def story(cluster, api, task):
    attempt = api.begin(task, "hotel").attempt
    first = api.book(attempt, room("ann", first=3, end=6))
    cancel(api, attempt, first)
    api.call("Decide", attempt=attempt, decision=dict(key="plan", value=b"." * (7_000 if CONTROL else 70_000)))
    second = api.book(attempt, room("ann", first=6, end=9), finish=True)
    check(report(api, first, "UNDO_FAILED").state == "DUPLICATE", "the first room should be a DUPLICATE")
    report(api, second, "ENDED")
    inherited = api.begin(task, "hotel", reopen=attempt.epoch).inherited
    return first in [
        c.token for c in inherited
    ], f"the first room holds its slot, and the reopened step inherits {[c.state for c in inherited]}"


main(story)
