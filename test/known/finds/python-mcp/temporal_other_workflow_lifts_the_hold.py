"""Two workflows of one step ask about 300, and the room becomes 900. Each is told Stale once. A new run of the
second brings its approval again.

Right: it is Stale again. In the control the first workflow never brings its approval."""

import dataclasses
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk("temporalio")
import intentledger as il
from intentledger.temporal import Pause, as_step
from temporalio.exceptions import ApplicationError
from temporalio.testing import ActivityEnvironment

ROOM = il.Intent("lodging")
shop = il.Provider("shop", check=il.checks.fencing(lambda c: None), cancel=lambda c: il.Finding("cancelled"))
book = il.protect(provider=shop, intent=ROOM, amount=lambda price: price, if_differs="swap")(
    lambda grant, price: grant.token
)
charge = il.protect(provider=shop, intent=il.Intent("payment"), needs=[ROOM])(
    lambda grant: grant.token and grant.needs[0].amount
)


def scenario():
    with rig.Cluster():
        ledger = il.Ledger()
        ledger.set_provider(shop)
        ledger.serve(shop)

        @as_step(ledger, task="trip", step="pay")
        def pay(approved):
            if not approved:
                raise Pause("May I charge 300?")
            return charge()

        def run(workflow, attempt, approved):
            activities = ActivityEnvironment()
            ids = {"workflow_id": workflow, "workflow_run_id": workflow + attempt, "activity_id": "1"}
            activities.info = dataclasses.replace(activities.info, start_to_close_timeout=None, **ids)
            try:
                return activities.run(pay, approved)
            except ApplicationError:
                return None

        ledger.run("trip", "hotel", lambda _: book(300))
        run("A", "1", False)
        run("B", "1", False)
        ledger.run("trip", "change", lambda _: book(900))
        if not rig.CONTROL:
            run("A", "2", True)
        charged = [run("B", attempt, True) for attempt in "23"]
    return 900 in charged and "900 is charged on an approval of 300"


rig.main(scenario)
