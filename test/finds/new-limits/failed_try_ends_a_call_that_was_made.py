"""U702. A charge is under way at the backup. Its first try fails, and its second, with the same token, succeeds. The bank exports one
statement for each period, and the two tries are in different ones. Both are applied during the hold. The retry must not charge again.
--pending: there is one statement, which leaves pending calls out, and the second try is pending. --control: one statement has both."""

import sys
import time

from trips import CONTROL, Trip, main, rig


def scenario(binary):
    trip = Trip(binary)
    bank = trip.bank
    trip.step("stay", lambda a: trip.book(a, 300))
    trip.unfinished("pay", lambda a: trip.charge(a, before=trip.back_up))
    first, border = bank.lines[0], time.time()
    time.sleep(0.1)
    bank.add(**{name: value for name, value in first.items() if name not in ("id", "at")})
    first["status"] = "failed"
    trip.lose_and_restore()
    if CONTROL:
        trip.reconcile(bank)
    elif "--pending" in sys.argv:
        trip.reconcile(bank, until=border)
    else:
        trip.reconcile(bank, "--until", rig.stamp(border), until=border)
        trip.since = border
        trip.reconcile(bank)
    trip.release()
    trip.retry("pay", trip.charge)
    if len(bank.lines) > 2:
        return f"the bank has {[(line['purpose'], line['amount'], line['status']) for line in bank.lines]}, and the task lists {trip.listed()}"


main(scenario)
