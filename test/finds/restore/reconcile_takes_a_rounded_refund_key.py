"""A refund with the key 100245873316 is made after the backup. The bank's statement has been through a spreadsheet, which saves that as 1.00246E+11.
`reconcile --apply` must refuse the line, as `import` does. The operator then mends the file. --control leaves the key whole."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Firm, check, main


def scenario(binary):
    firm = Firm(binary)
    bank, payment = firm.bank, firm.il.Intent("payment")

    def refund(a):
        return bank.call(a, payment, purpose="refund", key="100245873316", amount=8000)

    check(
        not firm.run("order", "pay", lambda a: bank.call(a, payment, purpose="charge", amount=30000, request="card")),
        "no charge",
    )
    firm.back_up()
    check(not firm.run("order", "refund", refund), "no refund")
    firm.lose_and_restore()
    code, _ = firm.reconcile(bank, edit=lambda line: line if CONTROL else {**line, "key": f"{int(line['key']):.5E}"})
    if code:
        check(firm.reconcile(bank)[0] == 0, "the mended statement was not taken")
    firm.release()
    firm.run("order", "refund", refund)
    if bank.net("order") != 22000:
        return f"reconcile exited with {code}, and the retry refunded again: {bank.story('order')}"


main(scenario)
