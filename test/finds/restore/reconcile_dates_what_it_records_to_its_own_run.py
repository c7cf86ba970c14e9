"""Support refunds 80 at the bank in one period. After that period's end, `reconcile --apply` records it. The next period has one charge, and a true statement.
`reconcile` for that period must find no difference. --control records the refund by a webhook, within its period."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Firm, check, main, stamp, tool


def turn_of_period():
    time.sleep(0.5)
    at = time.time()
    time.sleep(0.5)
    return at


def scenario(binary):
    firm = Firm(binary)
    bank = firm.bank

    def pay(a):
        return bank.call(a, firm.il.Intent("payment"), purpose="charge", amount=30000, request="card")

    def reconcile(since, until, *flags):
        file = bank.statement(firm.folder / "period.csv", since, until)
        return tool(
            firm.cluster,
            "reconcile",
            "--provider",
            "bank",
            "--file",
            file,
            "--since",
            stamp(since),
            "--until",
            stamp(until),
            *flags,
        )

    may = turn_of_period()
    check(not firm.run("order-1", "pay", pay), "no charge")
    refund = bank.add(purpose="refund", of="bank_1", amount=8000, task="order-1")
    if CONTROL:
        firm.ledger.record(bank.lines[0]["token"], "refund", key=refund["id"], amount=8000)
    june = turn_of_period()
    check(reconcile(may, june, "--apply")[0] == 0, "the first period was not put right")
    check(not firm.run("order-2", "pay", pay), "no charge")
    code, output = reconcile(june, turn_of_period())
    return code and f"a true statement of the next period was answered with: {output.splitlines()[0]}"


main(scenario)
