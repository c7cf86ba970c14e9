"""Accounting copies `ledger.effects`. A webhook corrects one charge from 300 to 350. Another charge is refunded, and a
webhook then says that the refund failed.
Right: the log's last entry for each charge agrees with `standing`."""

import intentledger as il

from kit import Shop, control, name, play, serving, verdict


def main():
    bank = Shop("bank")
    ledger = serving(bank.provider())

    def scenario(label, cancel, **report):
        task, call = name(label), lambda g: bank.act(g.token, "paid", 300)
        pay = lambda a: (
            a.perform(
                il.Intent("payment"),
                call,
                provider=bank.name,
                amount=300,
                request="card",
                purpose="charge",
                currency="usd",
            ).token
        )
        token = ledger.run(task, "pay", pay)
        if cancel:
            ledger.run(task, "cancel", lambda a: a.cancel(token).state)
        if report:
            ledger.report(token, **report)
        last = ledger.effects(task)[-1]
        return 0 if last.state == "compensated" else last.amount, ledger.standing(task).totals.get("payment", 0)

    control(scenario("plain", True) == (0, 0), "a plain refund is not in the log")
    pairs = scenario("late", False, outcome="confirmed", amount=350), scenario("failed", True, outcome="undo_failed")
    verdict(all(a == b for a, b in pairs), "(log, standing): corrected {}, failed refund {}".format(*pairs))


play(main)
