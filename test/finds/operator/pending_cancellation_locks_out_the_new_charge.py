"""O703. A charge is being replaced at the backup. The statement has its cancellation as pending, as a card's refund is for days, and the
new charge as final. The retry must not charge again. --control: the cancellation is final."""

from lib.trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)

    def upgrade(attempt):
        trip.book(attempt, 450), trip.charge(attempt)

    def as_pending(line):
        return line | {"status": "pending"} if line["id"] == "bank_2" and not CONTROL else line

    trip.step("stay", lambda a: (trip.book(a, 300), trip.charge(a)))
    trip.bank.before_cancel = trip.back_up
    trip.unfinished("upgrade", upgrade)
    trip.recover(edit=as_pending)
    trip.retry("upgrade", upgrade)
    if trip.bank.net("trip") != 450:
        return f"the bank has {trip.bank.story('trip')}, and the task lists {trip.listed()}"


main(scenario)
