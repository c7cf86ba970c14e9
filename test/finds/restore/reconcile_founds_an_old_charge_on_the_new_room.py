"""A room of 300 is booked before the backup. After it, the room is paid, and a booking agent swaps it for one of 450 with `leave_unfounded`. So the charge is listed.
After the restore and `reconcile --apply`, the charge must be listed again, or reconcile must leave its line to a person. --control makes the backup after the charge."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Firm, check, eventually, main


def scenario(binary):
    firm = Firm(binary)
    il, hotel, bank = firm.il, firm.hotel, firm.bank
    room = il.Intent("lodging")

    def book(name, price):
        return lambda a: hotel.call(a, room, purpose="book", amount=price, request=name, if_differs="keep_or_swap")

    def listed():
        return [(c.intent.kind, c.loose_ends) for c in firm.ledger.get_task("trip").open]

    check(not firm.run("trip", "book", book("Harbour", 30000)), "no booking")
    if not CONTROL:
        firm.back_up()
    check(
        not firm.run(
            "trip",
            "pay",
            lambda a: bank.call(
                a, il.Intent("payment"), purpose="charge", needs=[room], amount=il.total, request="card"
            ),
        ),
        "no charge",
    )
    if CONTROL:
        firm.back_up()
    check(not firm.run("trip", "change", book("Station", 45000), leave_unfounded=True), "no change")
    eventually(lambda: listed() == [("payment", ["unfounded"])], "the charge to be listed")
    firm.lose_and_restore()
    if firm.reconcile(hotel)[0] or firm.reconcile(bank)[0]:
        return None
    firm.release()
    firm.run("trip", "change", book("Station", 45000), leave_unfounded=True)
    print("listed:", listed())
    if not listed():
        return f"reconcile exited with 0, the customer has paid {bank.net('trip')} for a room of {hotel.net('trip')}, and nothing is listed"


main(scenario)
