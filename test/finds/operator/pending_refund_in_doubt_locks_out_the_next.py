"""O701. A refund of 20 is under way at the backup, and is still pending on the statement. A later step refunds 80, which is final.
After `reconcile --apply` and the release, that step's job must not refund again. --control: the backup is made before the first refund."""

from lib.trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)
    trip.step("stay", lambda a: (trip.book(a, 300), trip.charge(a)))
    if CONTROL:
        trip.back_up()
    trip.step("chat-1", lambda a: trip.refund(a, "case-1", 20, pending=True, before=None if CONTROL else trip.back_up))
    trip.unfinished("chat-2", lambda a: trip.refund(a, "case-2", 80))
    trip.recover()
    trip.retry("chat-1", lambda a: trip.refund(a, "case-1", 20, pending=True))
    trip.retry("chat-2", lambda a: trip.refund(a, "case-2", 80))
    if trip.bank.net("trip") != 200:
        return f"the bank has {trip.bank.story('trip')}, and the task lists {trip.listed()}"


main(scenario)
