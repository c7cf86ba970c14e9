"""O704. A trip has a refund of 80. After the backup a step upgrades the room, holds the card, and captures a deposit of 200, which is
granted as 120. It is lost before it captures the rest. Its retry must finish, with 370 paid. --control: no refund."""

from lib.trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)

    def deposit(attempt):
        trip.book(attempt, 450), trip.hold(attempt), trip.capture(attempt, key="deposit", amount=200)

    def upgrade(attempt):
        deposit(attempt), trip.capture(attempt, key="rest", amount=250, releases_rest=True)

    trip.step("stay", lambda a: (trip.book(a, 300), trip.charge(a)))
    if not CONTROL:
        trip.step("chat", lambda a: trip.refund(a, "case-1", 80))
    trip.back_up()
    trip.unfinished("upgrade", deposit)
    code, refusal = trip.recover(), trip.retry("upgrade", upgrade)
    if refusal or trip.bank.net("trip") != (450 if CONTROL else 370):
        return f"reconcile exits with {code}, {trip.bank.net('trip')} is paid, the task lists {trip.listed()}, and retries end with: {refusal}"


main(scenario)
