"""Two orders are charged after the backup. One's task has 18 digits, and the other's subject has 16. A spreadsheet keeps 15 digits of each.
`reconcile --apply` must refuse the lines, as `import` does. The operator then mends the file. --control leaves the names whole."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Firm, check, main

ORDERS = {"820982911946154508": "", "order-2": "4830019274650183"}


def rounded(text):
    return text[:15].ljust(len(text), "0") if text.isdigit() and not CONTROL else text


def scenario(binary):
    firm = Firm(binary)
    bank = firm.bank

    def pay(a):
        return bank.call(a, firm.il.Intent("payment", ORDERS[a.task]), purpose="charge", amount=30000, request="card")

    firm.back_up()
    for task in ORDERS:
        check(not firm.run(task, "pay", pay), "no charge")
    firm.lose_and_restore()
    code, _ = firm.reconcile(
        bank, edit=lambda line: {**line, "task": rounded(line["task"]), "subject": rounded(line["subject"])}
    )
    if code:
        firm.reconcile(bank)
    firm.release()
    for task in ORDERS:
        firm.run(task, "pay", pay)
    if twice := {task: bank.story(task) for task in ORDERS if bank.net(task) != 30000}:
        return f"reconcile exited with {code}, and the retries charged again: {twice}"


main(scenario)
