"""A room stands, and an amendment that adds a night is in doubt. The hotel reports the original token as ended, and
an operator closes the task with `cancel`. The check then finds the amendment. "A close that cancels adopts a FOUND
amendment too, and then cancels the whole."

Right: the provider is asked to cancel the amendment. With --control the hotel reports nothing."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import time

from story import CONTROL, answer, chore, main, report, room, standing


def story(cluster, api, task):
    attempt = api.begin(task, "hotel").attempt
    base = api.book(attempt, room("ann", first=3, end=6), amount=300)
    longer = api.grant(
        attempt, room("ann", first=3, end=7), amount=400, follows=dict(token=base, how="SUCCESSION_AMEND")
    )
    api.call("Fail", attempt=attempt, token=longer)
    if not CONTROL:
        report(api, base, "ENDED")
    api.call("Review/CloseTask", task=task, cancel=True, note="the trip is off")
    answer(api, chore(api, "CHECK", longer), "EXISTS", receipt=b"four nights")
    asked, until = 0, time.time() + 10
    while standing(api, task) and time.time() < until:
        for handed in api.call("PollChores", provider="inn", wait_ms=500, heeds_search_only=True).chores:
            asked += handed.kind == "CHORE_KIND_CANCEL" and bool(answer(api, handed, "CANCELLED"))
    left = [(c.state, c.receipt, "disputed" * bool(c.disputed)) for c in standing(api, task)]
    closure = api.call("Review/DescribeTask", task=task).closure
    return (
        not left,
        (
            f"the provider was asked for {asked} cancellations; what stands: {left}; the close counts "
            f"{closure.kept or 0} as kept by their provider"
        ),
    )


main(story)
