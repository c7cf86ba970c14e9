"""The bank only accepts the release of a hold of 500, and later fails it. It sends no events. The release must be
checked, so that the hold is counted again or listed.

In the control 100 was captured first."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL
from story import PAY, main


def scenario(t):
    t.own_provider(pending_check_ms=1000)
    t.step("hold", PAY, 500, "HOLD")
    if CONTROL:
        t.step("capture", PAY, 100, "CAPTURE")
    t.begin("release")
    release = t.commit(t.grant(PAY, 0, "RELEASE"), pending=True)
    t.finish()
    pending = t.find(release).get("pending", False)
    chores = t.must("PollChores", provider=t.provider, wait_ms=8000, heeds_search_only=True).get("chores", ())
    for chore in chores:
        t.settle(chore, "ENDED")
    held = t.money()[1]
    return not held and not t.listed(), f"pending: {pending}; checks: {len(chores)}; held: {held}; listed: {t.listed()}"


main(scenario)
