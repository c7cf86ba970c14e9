"""U705. A charge of 300 has goodwill of 20 refunded. After the backup a step swaps the room for one of 450, cancels that charge, holds the
card, and dies. The charge's cancellation is pending in the first statement, and final in one that is applied after the release.
The retry must capture 430. --control: the cancellation is final in the first."""

from trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)
    trip.step("stay", lambda a: (trip.book(a, 300), trip.charge(a)))
    trip.step("goodwill", lambda a: trip.refund(a, "case-7", 20))
    trip.back_up()

    def change(attempt):
        trip.book(attempt, 450), trip.hold(attempt)

    trip.unfinished("change", change)
    cancellation = trip.bank.lines[2]
    cancellation["status"] = "succeeded" if CONTROL else "pending"
    trip.recover()
    cancellation["status"] = "succeeded"
    trip.reconcile(trip.bank)
    refusal = trip.retry("change", lambda a: (change(a), trip.capture(a, releases_rest=True)))
    if trip.bank.net("trip") != 430:
        return (
            f"the bank has {trip.bank.story('trip')}, the task lists {trip.listed()}, and retries end with: {refusal}"
        )


main(scenario)
