"""A step adds a room, raises the charge to 600, and fails. Its retry adds that room and one more, and asks to raise
the charge to the rooms' total, 900.
Right: the card pays 900, or the call or the step is refused."""

import intentledger as il

from kit import Shop, control, name, outcome, play, refused, serving, show, verdict


def scenario(label, crash):
    inn, bank, task = Shop(f"{label}-inn"), Shop(f"{label}-bank"), name(label)
    ledger = serving(inn.provider(), bank.provider())

    @il.protect(
        provider=inn.name, intent=lambda who: il.Intent("lodging", who), amount=300, name="book", currency="usd"
    )
    def book(grant, who):
        return inn.act(grant.token, who, 300)

    priced = dict(provider=bank.name, intent=il.Intent("payment"), needs=[il.Intent("lodging")], currency="usd")

    def send(grant, card):
        return bank.act(grant.token, "paid", grant.amount)

    pay = il.protect(name="pay", purpose="charge", amount=lambda needs: il.total(needs), **priced)(send)
    top_up = il.protect(purpose="add", key="more rooms", amount=lambda needs: il.total(needs) - 300, **priced)(send)

    ledger.run(task, "book", lambda _: (book("a"), pay("visa")))
    if crash:
        outcome(lambda: ledger.run(task, "add", lambda _: (book("b"), top_up("visa"), 1 / 0)))
    got = outcome(lambda: ledger.run(task, "add", lambda _: (book("b"), book("c"), top_up("visa"))))
    return got, bank.cents(), [claim.loose_ends for claim in ledger.get_task(task).open]


def main():
    control(scenario("plain", False)[1] == 900, "with no crash the card did not pay 900")
    got, cents, listed = scenario("crash", True)
    verdict(
        cents == 900 or refused(got),
        f"rooms for 900, paid {cents}; the step finished with {show(got)}; listed {listed}",
    )


play(main)
