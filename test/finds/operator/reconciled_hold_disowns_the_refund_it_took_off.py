"""O705. O612 again. A trip has a refund of 80, and its upgrade to 450 is paid by a hold and a capture of 370, after the backup. A second
chat asks for that same refund, and must be handed its receipt. --cheaper: a charge pays, and the room later gets cheaper.
--control: the cluster is not lost."""

import sys

from lib.trips import CONTROL, Trip, main

CHEAPER = "--cheaper" in sys.argv


def scenario(binary):
    trip = Trip(binary)

    def upgrade(attempt):
        trip.book(attempt, 450)
        trip.charge(attempt) if CHEAPER else (trip.hold(attempt), trip.capture(attempt, releases_rest=True))

    def cheaper(attempt):
        trip.hotel.call(attempt, trip.room, purpose="add", key="no-breakfast", amount=-30)
        trip.bank.call(attempt, trip.payment, purpose="add", key="no-breakfast", amount=-30, needs=[trip.room])

    trip.step("stay", lambda a: (trip.book(a, 300), trip.charge(a)))
    trip.step("chat-1", lambda a: trip.refund(a, "case-1", 80))
    trip.back_up()
    trip.step("upgrade", upgrade)
    if not CONTROL:
        trip.recover()
    if CHEAPER:
        trip.step("cheaper", cheaper)
    if refusal := trip.retry("chat-2", lambda a: trip.refund(a, "case-1", 80)):
        return f"the bank has {trip.bank.story('trip')}, and the chat is told: {refusal}"


main(scenario)
