"""O718. A captured hold and its goodwill refund of 20 are in the backup. The rest of the hold is then released, and a step swaps the room of
300 for one of 450. It is lost before it pays by a new hold. The retry must finish, with 430 paid. --control: the release is in the backup."""

from lib.trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)
    trip.step("stay", lambda a: (trip.hold(a), trip.book(a, 300), trip.capture(a)))
    trip.step("chat", lambda a: trip.refund(a, "case-1", 20))
    CONTROL or trip.back_up()
    trip.step("release", trip.let_go)
    CONTROL and trip.back_up()
    trip.unfinished("upgrade", lambda a: trip.book(a, 450))
    code, refusal = (
        trip.recover(),
        trip.retry("upgrade", lambda a: (trip.book(a, 450), trip.hold(a, 950), trip.capture(a))),
    )
    if refusal or trip.bank.net("trip") != 430:
        return f"reconcile exits with {code}, the bank has {trip.bank.story('trip')}, the task lists {trip.listed()}, and retries end with: {refusal}"


main(scenario)
