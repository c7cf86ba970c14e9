"""A cancellation fee is lost if the hotel's webhook is quicker than the worker, and the budget is then overspent.

1. A trip with a budget of 400 books a room at 300, and a step cancels it.
2. A worker is given the cancellation. The hotel cancels, and retains 250.
3. The hotel's webhook says that the booking has been cancelled, which is reported as ENDED.
4. The worker settles its chore: CANCELLED, with the fee of 250. That is acknowledged.
5. The step claims another room at 400.

Right: spent has "all cancellation fees", in whichever order the report comes. So the second room is OVER_BUDGET.
It is right too if the Settle is refused, or the claim is listed for a person.
The control sends the report after the Settle."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import rig

TASK = "trip"


def scenario(control):
    with rig.cluster() as (_nodes, api):
        api.must("SetTask", task=TASK, budgets=dict(card=400))
        attempt = api.begin(TASK, "book")
        room = api.book(attempt, "lodging", budget="card", amount=300)
        api.ask("Resolve", attempt=attempt, token=room, resolution="RESOLUTION_CANCEL")
        (chore,) = rig.lab.eventually(
            lambda: api.must("PollChores", provider="inn", wait_ms=1000).get("chores"), "the cancellation"
        )
        if not control:
            api.must("Report", token=room, outcome="REPORT_ENDED")
        settled = api.ask(
            "Settle",
            findings=[dict(task=TASK, token=room, chore_id=chore["id"], outcome="OUTCOME_CANCELLED", amount=250)],
        )
        if control:
            api.must("Report", token=room, outcome="REPORT_ENDED")
        task = api.must("GetTask", task=TASK)
        second = api.claim(attempt, "lodging", budget="card", amount=400)
        fees = [event["fee"] for event in api.must("Review/GetHistory", task=TASK)["events"] if "fee" in event]
        silent = not rig.why(settled) and not task.get("open")
        return silent and bool(second.get("granted")), (
            f"the fee of 250 got {rig.why(settled) or 'success'}; spent is "
            f"{task['budgets'][0].get('spent', 0)}, the history has the fees "
            f"{fees}, and a room of 400 in the budget of 400 is {rig.why(second) or 'granted'}"
        )


rig.main(__doc__, scenario)
