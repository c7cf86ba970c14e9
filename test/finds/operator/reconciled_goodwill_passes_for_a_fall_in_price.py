"""O717. After the backup a chat refunds 20 as goodwill. A later step then swaps the room of 300 for one of 280, and is lost before its
charge. The statements have `made-at`. The retry must finish, with 260 paid. --control: the refund is in the backup."""

from lib.trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)
    trip.step("stay", lambda a: (trip.book(a, 300), trip.charge(a)))
    CONTROL or trip.back_up()
    trip.step("chat", lambda a: trip.refund(a, "case-1", 20))
    CONTROL and trip.back_up()
    trip.unfinished("cheaper", lambda a: trip.book(a, 280))
    code, refusal = trip.recover(), trip.retry("cheaper", lambda a: (trip.book(a, 280), trip.charge(a)))
    if refusal or trip.bank.net("trip") != 260:
        return f"reconcile exits with {code}, the bank has {trip.bank.story('trip')}, the task lists {trip.listed()}, and retries end with: {refusal}"


main(scenario)
