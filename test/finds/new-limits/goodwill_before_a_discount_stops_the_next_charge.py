"""U704. After the backup a room is charged, and goodwill of 80 refunded. Then the room gets 26 cheaper, which a negative addition passes on. After the restore
the room is replaced by one of 510, and 430 must be charged. --control: the cluster is not lost."""

from trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)
    trip.step("stay", lambda a: trip.book(a, 300))
    trip.back_up()
    trip.step("pay", trip.charge)
    trip.step("goodwill", lambda a: trip.refund(a, "case-7", 80))

    def discount(attempt):
        trip.hotel.call(attempt, trip.room, purpose="add", key="less", amount=-26)
        trip.bank.call(attempt, trip.payment, purpose="add", key="less", amount=-26, needs=[trip.room])

    trip.step("discount", discount)
    CONTROL or trip.recover()
    refusal = trip.retry("change", lambda a: (trip.book(a, 510, if_differs="replace"), trip.charge(a)))
    if trip.bank.net("trip") != 430:
        return (
            f"the bank has {trip.bank.story('trip')}, the task lists {trip.listed()}, and retries end with: {refusal}"
        )


main(scenario)
