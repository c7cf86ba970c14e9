"""A step adds breakfast to a room, and adds its price to the charge, with the room as its need. The backup falls between the two calls.
After the restore and `reconcile --apply`, the step's retry must finish. --control makes the backup after the two calls."""

import contextlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Firm, check, main


def scenario(binary):
    firm = Firm(binary)
    il, hotel, bank = firm.il, firm.hotel, firm.bank
    room, payment = il.Intent("lodging"), il.Intent("payment")

    def book(a):
        hotel.call(a, room, purpose="book", amount=30000, request="Harbour")
        bank.call(a, payment, purpose="charge", needs=[room], amount=il.total, request="card")

    def breakfast(a, between=lambda: None):
        hotel.call(a, room, purpose="add", key="breakfast", amount=4000)
        between()
        bank.call(a, payment, purpose="add", key="breakfast", amount=4000, needs=[room])

    check(not firm.run("trip", "book", book), "no booking")
    with contextlib.suppress(ConnectionError), firm.ledger.begin("trip", "breakfast") as attempt:
        breakfast(attempt) if CONTROL else breakfast(attempt, firm.back_up)
        raise ConnectionError("it cannot finish, since the cluster is lost")
    if CONTROL:
        firm.back_up()
    firm.lose_and_restore()
    codes = firm.reconcile(hotel)[0], firm.reconcile(bank, edit=lambda line: {**line, "needs": "lodging"})[0]
    firm.release()
    refusals = [firm.run("trip", "breakfast", breakfast) for _ in range(3)]
    listed = [(c.intent.kind, c.loose_ends) for c in firm.ledger.get_task("trip").open]
    if all(refusals) or listed or bank.net("trip") != 34000:
        return f"reconcile exited with {codes}; the retries ended as {[type(r).__name__ for r in refusals]}; listed: {listed}; the bank has {bank.story('trip')}"


main(scenario)
