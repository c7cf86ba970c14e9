"""100 of a hold of 500 is captured. Support captures 200 more at the bank, and releases the rest (`--lapse`: it
lapses). The last event comes first. 300 is paid, and the ledger must have that or list the sale. With `--add`, support
adds 50 and refunds all 150. With `--failure`, a refund of 80 fails, and that event has no amount.

In the control the events come in order."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist
from story import PAY, main


def scenario(t):
    hold = t.step("hold", PAY, 500, "HOLD")
    t.step("deposit", PAY, 100, "CAPTURE")

    def event(*words, **fields):
        return lambda: gist(t.report(hold, *words, **fields))

    capture = event("CONFIRMED", "CAPTURE", "cp_2", amount=200)
    if "--lapse" in sys.argv:
        bank, events = 300, [capture, event("ENDED")]
    elif "--add" in sys.argv:
        bank, events = (
            0,
            [event("CONFIRMED", "ADD", "ch_2", amount=50), event("CONFIRMED", "REFUND", "re_1", amount=150)],
        )
        t.step("rest", PAY, 0, "RELEASE")
    elif "--failure" in sys.argv:
        bank, events = 100, [event("CONFIRMED", "REFUND", "re_1", amount=80), event("ENDED", "REFUND", "re_1")]
    else:
        bank, events = 300, [capture, event("CONFIRMED", "RELEASE", "rl_1")]
    events, answers = events[:: 1 if CONTROL else -1], []
    while events and len(answers) < 5:
        answers.append((send := events.pop(0))())
        events += [send] * (answers[-1] == "UNRESOLVED")
    (paid, _), listed = t.money(), t.listed()
    return (
        paid != bank and not listed,
        f"the events were {answers}; the ledger has {paid} and the bank {bank}; listed: {listed}",
    )


main(scenario)
