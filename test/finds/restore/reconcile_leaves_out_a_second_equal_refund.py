"""Two equal items of one order are returned, one before the backup and one after it. The statement since the backup has the second refund,
with its own token, id and key. `reconcile --apply` must record it. --control gives the second refund another amount."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Firm, check, main

SECOND = 8100 if CONTROL else 8000


def scenario(binary):
    firm = Firm(binary)
    bank, payment = firm.bank, firm.il.Intent("payment")

    def second(a):
        return bank.call(a, payment, purpose="refund", key="return-2", amount=SECOND)

    check(
        not firm.run("order", "pay", lambda a: bank.call(a, payment, purpose="charge", amount=30000, request="card")),
        "no charge",
    )
    check(
        not firm.run(
            "order", "return-1", lambda a: bank.call(a, payment, purpose="refund", key="return-1", amount=8000)
        ),
        "no refund",
    )
    firm.back_up()
    check(not firm.run("order", "return-2", second), "no refund")
    firm.lose_and_restore()
    code, _ = firm.reconcile(bank)
    firm.release()
    firm.run("order", "return-2", second)
    if bank.net("order") != 22000 - SECOND:
        return f"reconcile did not record the refund (exit {code}), and the retry made it again: {bank.story('order')}"


main(scenario)
