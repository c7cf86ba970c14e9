"""U711. A room's discount is under way at the backup. It is made, and so is the charge's. The bank's statement is applied before the
hotel's, and again after it. The step's retry must finish. --swap: a swap is under way instead, and the retry must not charge anew.
--control: the hotel's statement is applied first, as the manual says."""

import sys

from trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)
    trip.step("stay", lambda a: (trip.book(a, 300), trip.charge(a)))

    def change(attempt, before=None):
        if "--swap" in sys.argv:
            return trip.book(attempt, 450, before=before), trip.charge(attempt)
        trip.hotel.call(attempt, trip.room, purpose="add", key="less", amount=-25, before=before)
        trip.bank.call(attempt, trip.payment, purpose="add", key="less", amount=-25, needs=[trip.room])

    trip.step("change", lambda a: change(a, trip.back_up))
    made = trip.bank.story("trip")
    trip.lose_and_restore()
    codes = [trip.reconcile(shop)[0] for shop in [trip.bank] * (not CONTROL) + [trip.hotel, trip.bank]]
    trip.release()
    if (refusal := trip.retry("change", change)) or trip.bank.story("trip") != made:
        return f"reconcile exits with {codes}, the bank has {trip.bank.story('trip')}, and retries end with: {refusal}"


main(scenario)
