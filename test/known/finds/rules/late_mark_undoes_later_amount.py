"""A late copy of a Mark puts an old amount back.

A tool marks 100, and then 250. Each is acknowledged. A copy of the first, as from a send that had timed out, then
arrives. The worker dies, and a check finds the effect, with no amount.

Right: "A repeat changes nothing that is stored", and a Mark is not among the two exceptions, so 250 is on record. The
control has no late copy."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import rig


def scenario(control):
    with rig.cluster() as (_nodes, api):
        task = rig.new_id()
        attempt = api.begin(task, "pay")
        token = api.grant(attempt, "payment", amount=300)
        for amount in (100, 250) if control else (100, 250, 100):
            api.must("Mark", attempt=attempt, token=token, amount=amount, read=True)
        api.must("Release", attempt=attempt)
        chore = api.must("PollChores", provider="inn", wait_ms=10000, heeds_search_only=True)["chores"][0]
        finding = dict(task=task, token=token, chore_id=chore["id"], outcome="OUTCOME_EXISTS")
        amount = int(api.must("Settle", findings=[finding])["claims"][0]["amount"])
        return amount != 250, f"the amount on record is {amount}"


rig.main(__doc__, scenario)
