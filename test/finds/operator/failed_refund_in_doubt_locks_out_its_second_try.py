"""O714. A refund is under way at the backup. It fails, and a later step makes it anew with the same key. Both lines have their tokens.
That step's job comes again, and must not refund again. --control: the ledger has the first refund as pending at the backup."""

from lib.trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)
    trip.step("stay", lambda a: (trip.book(a, 300), trip.charge(a)))
    trip.step("chat", lambda a: trip.refund(a, "case-1", 80, pending=True, before=None if CONTROL else trip.back_up))
    if CONTROL:
        trip.back_up()
    failed = trip.bank.lines[1]
    failed.update(status="failed", at=failed["at"] + 1)
    trip.ledger.report(failed["token"], "ended", receipt=failed["id"])
    trip.unfinished("again", lambda a: trip.refund(a, "case-1", 80))
    trip.recover()
    trip.retry("again", lambda a: trip.refund(a, "case-1", 80))
    if sum(line["purpose"] == "refund" and line["status"] == "succeeded" for line in trip.bank.lines) != 1:
        return f"the bank has {trip.bank.story('trip')}, of which one refund failed, and the task lists {trip.listed()}"


main(scenario)
