"""The payroll of docs/sdk.md: of 30 payouts one is declined. The retry pays just that one, and keeps the rest. In the control it keeps them first."""
# ruff: noqa: F403, F405

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import *

from loops import keep, payout


def when_only_the_declined_one_is_asked_again(t):
    others = [f"p{n}" for n in range(29)]
    t.step("pay", *[payout(t, who, who == "bob") for who in ["bob", *others]])
    calls = [payout(t, "bob"), keep(t, *others)]
    t.step("pay", *calls[:: -1 if CONTROL else 1])
    print(len(listed(t.ledger, t.task)), "listed")


main(lambda ledger: time.sleep(5) or tell(ledger, [when_only_the_declined_one_is_asked_again], troubled))
