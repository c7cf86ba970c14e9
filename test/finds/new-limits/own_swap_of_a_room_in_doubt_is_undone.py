"""U706. A step's booking is under way at the backup. The step then swaps that room for a suite, and dies. Its retry must be handed both
calls, and pay 450. --control: the backup is made before the step."""

from trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)

    def booked(attempt, before=None):
        trip.book(attempt, 450, if_differs="swap", replaces=trip.book(attempt, 300, before=before).claim.token)

    CONTROL and trip.back_up()
    trip.unfinished("stay", lambda a: booked(a, None if CONTROL else trip.back_up))
    code = trip.recover()
    if refusal := trip.retry("stay", lambda a: (booked(a), trip.charge(a))):
        return f"reconcile exits with {code}, the task lists {trip.listed()}, and retries end with: {refusal}"


main(scenario)
