"""U712. A booking of other nights is under way at the backup, and the hotel declines it. A later step adds 40 to the first room, and to its
charge. After the restore that step's retry must not add to the charge again. --control: the backup is made before that booking."""

from trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)
    il, hotel = trip.il, trip.hotel
    add, find = hotel.add, hotel.find_or_bar

    def decline(**line):
        hotel.add = add
        add(**line)["status"] = "failed"
        raise il.Declined("no")

    def find_unless_failed(claim):
        return None if hotel.by_token.get(claim.token, {}).get("status") == "failed" else find(claim)

    def extra(attempt):
        hotel.call(attempt, il.Intent("lodging", span=(5, 7)), purpose="add", key="spa", amount=40)
        trip.bank.call(attempt, trip.payment, purpose="add", key="spa", amount=40, needs=[trip.room])

    hotel.provider = il.Provider("hotel", check=il.checks.fencing(find_unless_failed), cancel=hotel.cancel)
    trip.step("stay", lambda a: (trip.book(a, 300, (5, 7)), trip.charge(a)))
    CONTROL and trip.back_up()
    hotel.add = decline
    trip.run("trip", "more", lambda a: trip.book(a, 700, (1, 3), before=None if CONTROL else trip.back_up))
    trip.step("extra", extra)
    made = trip.bank.story("trip")
    trip.recover()
    trip.retry("extra", extra)
    if trip.bank.story("trip") != made:
        return f"the bank had {made}, and has {trip.bank.story('trip')}. The task lists {trip.listed()}"


main(scenario)
