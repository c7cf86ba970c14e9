"""A room of 300 is paid with on_loss="cancel". After the backup, 80 is refunded, and the room is swapped for one of 450, so the ledger cancels the charge.
After the restore, the hotel is reconciled before the bank, as the manual says. The refund and the cancellation must be recorded, and the next charge must be 370.
--control reconciles the bank first."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Firm, check, eventually, main, tool


def scenario(binary):
    firm = Firm(binary)
    il, hotel, bank = firm.il, firm.hotel, firm.bank
    room, payment = il.Intent("lodging"), il.Intent("payment")

    def book(name, price):
        return lambda a: hotel.call(a, room, purpose="book", amount=price, request=name, if_differs="keep_or_swap")

    def pay(a):
        return bank.call(
            a,
            payment,
            purpose="charge",
            needs=[room],
            amount=il.total,
            request="card",
            on_loss="cancel",
            if_differs="replace",
        )

    check(not firm.run("trip", "book", lambda a: [book("Harbour", 30000)(a), pay(a)]), "no booking")
    firm.back_up()
    check(
        not firm.run("trip", "chat", lambda a: bank.call(a, payment, purpose="refund", key="complaint", amount=8000)),
        "no refund",
    )
    check(not firm.run("trip", "change", book("Station", 45000), leave_unfounded=True), "no change")
    eventually(lambda: bank.net("trip") == 0, "the charge's cancellation")
    firm.lose_and_restore()
    codes = [firm.reconcile(shop)[0] for shop in ([bank, hotel, bank] if CONTROL else [hotel, bank, bank])]
    if codes[-1]:
        codes.append(
            tool(
                firm.cluster,
                "import",
                "--task",
                "trip",
                "--kind",
                "payment",
                "--provider",
                "bank",
                "--purpose",
                "refund",
                "--of",
                bank.lines[0]["token"],
                "--id",
                "bank_2",
                "--step-key",
                "complaint",
                "--amount",
                8000,
            )[0]
        )
    firm.release()
    firm.run("trip", "change/pay", pay)
    if bank.net("trip") != 37000:
        return f"neither reconcile nor import would record the refund (exits {codes}), and the customer has paid {bank.net('trip')} for 37000: {bank.story('trip')}"


main(scenario)
