"""A webhook that only says "confirmed" makes the ledger drop the actual amount and the receipt, and the budget is
overspent.

1. In a budget of 500, a room is claimed at 300. The hotel books it at 450. The attempt is taken over before its
Commit lands. 2. The hotel's webhook is reported as CONFIRMED, with no amount or receipt. The claim is FOUND. 3. The
receipt and the 450 arrive: in one task by the old attempt's Commit, and in another by the check that was already
under way. 4. The retry adopts the room, and claims a tour of 200.

Right: the room has its receipt and 450 in whichever order the report comes, so the tour is OVER_BUDGET. Listing the
claim is right too. The control sends the report after step 3."""

from lib.core import rig


def story(api, task, control):
    api.must("SetTask", task=task, budgets=dict(card=500))
    old = api.begin(task, "book")
    room = api.grant(old, "lodging", budget="card", amount=300)
    retry = api.begin(task, "book", takeover=True)
    word = dict(token=room, receipt=rig.b64(b"HB-9921"), amount=450)
    if task == "check":

        def chores():
            return [
                chore
                for chore in api.must("PollChores", provider="inn", wait_ms=1000).get("chores", [])
                if chore["claim"]["token"] == room
            ]

        (chore,) = rig.lab.eventually(chores, "the check")
    if not control:
        api.must("Report", token=room, outcome="REPORT_CONFIRMED")
    if task == "check":
        api.must("Settle", findings=[dict(task=task, chore_id=chore["id"], outcome="OUTCOME_EXISTS", **word)])
    elif rig.why(answer := api.ask("Commit", attempt=old, **word)) != "FENCED":
        raise rig.RigBroke(f"the old attempt's Commit got {answer}")
    if control:
        api.must("Report", token=room, outcome="REPORT_CONFIRMED")
    claim = api.must("Resolve", attempt=retry, token=room, resolution="RESOLUTION_ADOPT")["claim"]
    listed = api.must("GetTask", task=task).get("open")
    tour = api.claim(retry, "tour", budget="card", amount=200)
    return not listed and (bool(tour.get("granted")) or not claim.get("receipt")), (
        f"{task}: the room has the amount {claim['amount']} and {'its' if claim.get('receipt') else 'no'} "
        f"receipt, and the tour is {rig.why(tour) or 'granted'}"
    )


def scenario(control):
    with rig.cluster() as (_, api):
        showed, lines = zip(*(story(api, task, control) for task in ("check", "commit")), strict=False)
        return any(showed), "; ".join(lines)


rig.main(__doc__, scenario)
