"""A step adds a room, raises the charge to 600, and fails. Its retry adds that room and one more, and asks to raise
the charge to the rooms' total, 900.
Right: the card pays 900, or the call or the step is refused."""

import intentledger as il

from kit import Shop, control, name, outcome, play, refused, serving, show, verdict


def scenario(label, crash):
    inn, bank, task = Shop(f"{label}-inn"), Shop(f"{label}-bank"), name(label)
    ledger = serving(inn.provider(), bank.provider())
    charge = lambda: next((e.token for e in ledger.standing(task).effects if e.intent.kind == "payment"), None)

    @il.protect(provider=inn.name, intent=lambda who: il.Intent("lodging", who), amount=300)
    def book(grant, who):
        return inn.act(grant.token, who, 300)

    priced = dict(needs=[il.Intent("lodging")], amount=lambda needs: il.total(needs))

    @il.protect(provider=bank.name, intent=il.Intent("payment"), amends=charge, **priced)
    def pay(grant, card):
        return bank.act(grant.token, "paid", grant.amount - (grant.amended[-1].amount if grant.amended else 0))

    ledger.run(task, "book", lambda _: (book("a"), pay("visa")))
    if crash:
        outcome(lambda: ledger.run(task, "add", lambda _: (book("b"), pay("visa"), 1 / 0)))
    got = outcome(lambda: ledger.run(task, "add", lambda _: (book("b"), book("c"), pay("visa"))))
    return got, bank.cents(), [claim.loose_ends for claim in ledger.get_task(task).open]


def main():
    control(scenario("plain", False)[1] == 900, "with no crash the card did not pay 900")
    got, cents, listed = scenario("crash", True)
    verdict(
        cents == 900 or refused(got),
        f"rooms for 900, paid {cents}; the step finished with {show(got)}; listed {listed}",
    )


play(main)
