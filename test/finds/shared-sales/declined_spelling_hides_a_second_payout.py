"""A payout to "rene roy" is declined, and that attempt pays "rené roy". The retry's payout to "rene roy" goes through, and it keeps the other.
In the control the first attempt never asks for "rene roy"."""
# ruff: noqa: F403, F405

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import *
from loops import keep, payout


def when_the_first_spelling_was_declined(t):
    t.dies("s", *[payout(t, "rene roy", declined=True)] * (not CONTROL), payout(t, "rené roy"))
    t.step("s", payout(t, "rene roy"), keep(t, "rené roy"))
    print(t.shop.standing(t.task))


main(lambda ledger: time.sleep(5) or tell(ledger, [when_the_first_spelling_was_declined], lambda e: not e.listed))
