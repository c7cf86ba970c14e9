"""A close that cancels leaves an effect standing, and counts it as kept, though its provider was never asked.

1. A hold of 300 is committed. Its capture, an amendment, is claimed, and the worker gives up with the call in doubt.
2. The bank reports that the hold has ended, as a hold does once it is captured. 3. An operator closes the task,
cancelling. A worker that can cancel serves the chores, and its check finds the capture.

Right: "A close that cancels adopts a FOUND amendment too, and then cancels the whole", and a COMMITTED claim "is
cancelled in its turn". So the worker is given a cancellation, and nothing stands. The control leaves out step 2."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import rig

TASK = "trip"


def scenario(control):
    with rig.cluster() as (_nodes, api):
        attempt = api.begin(TASK, "pay")
        hold = api.book(attempt, "payment", amount=300)
        api.grant(attempt, "payment", amount=300, follows=dict(token=hold, how="SUCCESSION_AMEND"))
        api.must("Release", attempt=attempt)
        if not control:
            api.must("Report", token=hold, outcome="REPORT_ENDED")
        api.must("Review/CloseTask", task=TASK, cancel=True, note="the trip is off")
        done, ends = [], time.monotonic() + 12
        while time.monotonic() < ends:
            for chore in api.must("PollChores", provider="inn", wait_ms=500, heeds_search_only=True).get("chores", []):
                done.append(chore["kind"].removeprefix("CHORE_KIND_"))
                outcome = "OUTCOME_CANCELLED" if done[-1] == "CANCEL" else "OUTCOME_EXISTS"
                api.must(
                    "Settle",
                    findings=[dict(task=TASK, token=chore["claim"]["token"], chore_id=chore["id"], outcome=outcome)],
                )
        if "CHECK" not in done:
            raise rig.RigBroke("no check came")
        stands = [(rig.state(e["claim"]), e["claim"]["amount"]) for e in api.standing(TASK)]
        closure = api.must("Review/DescribeTask", task=TASK)["closure"]
        return bool(
            stands
        ), f"the chores were {done}; {stands or 'nothing'} stands, and the close has kept {closure.get('kept', 0)}"


rig.main(__doc__, scenario)
