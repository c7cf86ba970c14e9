"""O708. After the backup a step tries the card with a hold, releases it and books. Its worker dies before the charge. The retry must
finish with no second hold. --unbooked: it dies before the booking. --control: the cluster is not lost."""

import sys

from lib.trips import CONTROL, Trip, main, tool


def scenario(binary):
    trip = Trip(binary)

    def stay(attempt):
        trip.hold(attempt), trip.let_go(attempt), trip.book(attempt, 300), trip.charge(attempt)

    trip.back_up()
    dead = trip.ledger.begin("trip", "stay")
    trip.hold(dead), trip.let_go(dead)
    if "--unbooked" not in sys.argv:
        trip.book(dead, 300)
    code = tool(trip.cluster, "fence", "trip", "stay/1", "--note", "dead")[0] if CONTROL else trip.recover()
    refusal = trip.retry("stay", stay)
    if refusal or trip.bank.story("trip").count("hold") > 1:
        return f"reconcile exits with {code}, the bank has {trip.bank.story('trip')}, and retries end with: {refusal}"


main(scenario)
