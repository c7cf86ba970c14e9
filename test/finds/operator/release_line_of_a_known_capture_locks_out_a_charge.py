"""O702. A capture with `releases_rest` is in the backup, and both its lines are on the statement. That sale is being replaced at the
backup. After `reconcile --apply` and the release, the retry must not charge again. --control: a call of its own releases the rest.
--monthly: no fault. The statement of that capture, with the `release` line that the manual asks for, must match."""

import sys
import time

from lib.trips import CONTROL, Trip, main


def scenario(binary):
    trip, began = Trip(binary), time.time()

    def stay(attempt):
        trip.hold(attempt), trip.book(attempt, 300), trip.capture(attempt, releases_rest=not CONTROL)
        if CONTROL:
            trip.let_go(attempt)

    def upgrade(attempt):
        trip.book(attempt, 450), trip.charge(attempt)

    trip.step("stay", stay)
    if "--monthly" in sys.argv:
        trip.since = began
        code, said = trip.reconcile(trip.bank)
        return (
            code or "0 are only on the statement" not in said
        ) and f"a true statement does not match: {said.splitlines()[0]}"
    trip.bank.before_cancel = trip.back_up
    trip.unfinished("upgrade", upgrade)
    trip.since = began
    trip.recover()
    trip.retry("upgrade", upgrade)
    if trip.bank.net("trip") != 450:
        return f"the bank has {trip.bank.story('trip')}, and the task lists {trip.listed()}"


main(scenario)
