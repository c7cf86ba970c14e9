"""O706. Two steps each add to a room and its charge, after the backup. The second is lost before its surcharge. The statements have
`made-at`, and the newest line first. The second step's retry must finish, with 390 paid. --control: the oldest line is first."""

from lib.trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)
    trip.hotel.newest_first = trip.bank.newest_first = not CONTROL

    def extra(attempt, key, amount, paid=True):
        trip.hotel.call(attempt, trip.room, purpose="add", key=key, amount=amount)
        if paid:
            trip.bank.call(attempt, trip.payment, purpose="add", key=key, amount=amount, needs=[trip.room])

    trip.step("stay", lambda a: (trip.book(a, 300), trip.charge(a)))
    trip.back_up()
    trip.step("breakfast", lambda a: extra(a, "breakfast", 40))
    trip.unfinished("parking", lambda a: extra(a, "parking", 50, paid=False))
    code, refusal = trip.recover(), trip.retry("parking", lambda a: extra(a, "parking", 50))
    if refusal or trip.bank.net("trip") != 390:
        return f"reconcile exits with {code}, {trip.bank.net('trip')} is paid, the task lists {trip.listed()}, and retries end with: {refusal}"


main(scenario)
