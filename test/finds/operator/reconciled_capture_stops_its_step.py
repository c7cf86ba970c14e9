"""O613. One step holds 900, books a room and captures its 300 with `releases_rest`. The cluster is lost before the step finishes.
The bank's statement has the `release` line that the manual asks for. The retry must finish. --control: a call of its own releases the rest."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "restore" / "lib"))
from rig import CONTROL, Firm, check, contextlib, main


def scenario(binary):
    firm = Firm(binary)
    il, bank = firm.il, firm.bank
    room, payment = il.Intent("lodging"), il.Intent("payment")

    def work(attempt, after_booking=lambda: None):
        bank.call(attempt, payment, purpose="hold", amount=900, request="hold")
        firm.hotel.call(attempt, room, purpose="book", amount=300, request="single")
        after_booking()
        bank.call(attempt, payment, purpose="capture", needs=[room], amount=il.total, releases_rest=not CONTROL)
        if CONTROL:
            bank.call(attempt, payment, purpose="release")

    def first(attempt):
        work(attempt, firm.back_up)
        raise InterruptedError

    with contextlib.suppress(InterruptedError):
        firm.run("trip", "stay", first)
    firm.lose_and_restore()
    check(firm.reconcile(bank)[0] == 0, "the statement was not applied")
    firm.release()
    refusals = [firm.run("trip", "stay", work) for _ in range(3)]
    if all(refusals):
        return f"reconcile exits with 0, and three retries end with: {refusals[-1]}"


main(scenario)
