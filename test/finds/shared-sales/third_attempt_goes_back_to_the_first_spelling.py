"""Attempts pay "Rene Roy", "René Roy", and "Rene Roy" again. The last keeps what it has left out, as an adapter does. In the control it uses the second spelling."""
# ruff: noqa: F403, F405

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import *

from loops import keep, payout


def when_it_goes_back(t):
    first, second = "rene roy", "rené roy"
    t.dies("s", payout(t, first)), t.dies("s", payout(t, second))
    asked, left = (second, first) if CONTROL else (first, second)
    t.step("s", payout(t, asked), keep(t, left))
    print(t.shop.standing(t.task))


main(lambda ledger: time.sleep(5) or tell(ledger, [when_it_goes_back], lambda e: not e.listed))
