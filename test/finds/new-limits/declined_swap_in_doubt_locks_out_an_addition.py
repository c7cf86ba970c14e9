"""U710. A swap is under way at the backup, and the hotel declines it. A later step adds 40 to the old room. After the restore that step's
retry must not add it again. --control: the backup is made before the swap."""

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
        hotel.call(attempt, trip.room, purpose="add", key="spa", amount=40)

    hotel.provider = il.Provider("hotel", check=il.checks.fencing(find_unless_failed), cancel=hotel.cancel)
    trip.step("stay", lambda a: trip.book(a, 300))
    CONTROL and trip.back_up()
    hotel.add = decline
    trip.run("trip", "change", lambda a: trip.book(a, 700, before=None if CONTROL else trip.back_up))
    trip.step("extra", extra)
    made = hotel.story("trip")
    trip.recover()
    trip.retry("extra", extra)
    if hotel.story("trip") != made:
        return f"the hotel had {made}, and has {hotel.story('trip')}. The task lists {trip.listed()}"


main(scenario)
