"""U708. After the backup a room and its charge each get an addition. Then the room is swapped, and the charge is replaced. The bank's statement
is applied while the hotel's is incomplete, and again once that is whole, when no difference is left. The next step must be able to charge.
--control: the hotel's is applied first."""

from trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)
    trip.step("stay", lambda a: (trip.book(a, 300), trip.charge(a)))
    trip.back_up()

    def extra(attempt):
        trip.hotel.call(attempt, trip.room, purpose="add", key="spa", amount=40)
        trip.bank.call(attempt, trip.payment, purpose="add", key="spa", amount=40, needs=[trip.room])

    trip.step("extra", extra)
    trip.step("change", lambda a: (trip.book(a, 450), trip.charge(a)))
    trip.lose_and_restore()
    if not CONTROL:
        trip.reconcile(trip.hotel, until=trip.hotel.lines[2]["at"] + 1e-6)
        trip.reconcile(trip.bank)
    codes = [trip.reconcile(shop)[0] for shop in (trip.hotel, trip.bank)]
    trip.release()
    if refusal := trip.retry("again", lambda a: (trip.book(a, 500), trip.charge(a))):
        return f"reconcile exits with {codes}, the task lists {trip.listed()}, and retries end with: {refusal}"


main(scenario)
