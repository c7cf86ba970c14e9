"""A charge that went with its room is forgotten, if nothing ties it to the next room.

In the first trip the charge needs its room by token. A step swaps the room, and finishes without paying. In the
second the hotel ends a room whose charge had a refund of 50. A step gives that room up, books another for 500, and
prices its charge.

Right: the first charge is listed as unpaid, and the second price is 450. In the control the first charge needs
lodging, and the lost room is replaced."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import rig

LODGING = [dict(intent=dict(kind="lodging"))]


def cancel_at_provider(api, task):
    chore = api.must("PollChores", provider="inn", wait_ms=10000, heeds_search_only=True)["chores"][0]
    finding = dict(task=task, token=chore["claim"]["token"], chore_id=chore["id"], outcome="OUTCOME_CANCELLED")
    api.must("Settle", findings=[finding | dict(covers_amendments=True)])


def paid_trip(api, by_token):
    task = rig.new_id()
    attempt = api.begin(task, "book")
    room = api.book(attempt, "lodging", amount=400)
    needs = [dict(token=room)] if by_token else LODGING
    charge = api.book(attempt, "payment", amount=400, needs=needs, cancel_on_loss=True)
    refund = dict(request=rig.b64(b"goodwill"), follows=dict(token=charge, how="SUCCESSION_AMEND"))
    api.book(attempt, "payment", amount=350, **refund)
    api.must("Finish", attempt=attempt)
    return task, room


def scenario(control):
    other = dict(amount=500, request=rig.b64(b"other"))
    with rig.cluster() as (_nodes, api):
        task, room = paid_trip(api, by_token=not control)
        attempt = api.begin(task, "change")
        api.book(attempt, "lodging", follows=dict(token=room, how="SUCCESSION_SWAP"), **other)
        cancel_at_provider(api, task)
        cancel_at_provider(api, task)
        api.must("Finish", attempt=attempt)
        listed = len(api.must("GetTask", task=task).get("open", []))

        task, room = paid_trip(api, by_token=False)
        api.must("Report", token=room, outcome="REPORT_ENDED")
        cancel_at_provider(api, task)
        attempt = api.begin(task, "change")
        if not control:
            api.must("Resolve", attempt=attempt, token=room, resolution="RESOLUTION_CANCEL")
        api.book(attempt, "lodging", **other)
        dry = api.claim(attempt, "payment", needs=LODGING, dry=dict(needs_only=True))
        price = 500 - int(dry.get("refunded", 0))
        return not listed or price != 450, f"{listed} claims are listed after the swap, and the second price is {price}"


rig.main(__doc__, scenario)
