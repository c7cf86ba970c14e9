"""The tools and the check of trips.md, whose payment sets `grant.charged`. The bank takes 300, and its reply is lost.
Later 80 is given back, by a refund.
Right: 220 stays charged, or the refund is refused. It must never charge more."""

import intentledger as il

from kit import Shop, control, name, outcome, play, refused, serving, show, verdict

ROOM, PAYMENT = il.Intent("lodging"), il.Intent("payment")


def scenario(label, reply_lost):
    inn, bank, trip = Shop(f"{label}-inn"), Shop(f"{label}-bank"), name(label)
    ledger = serving(inn.provider(), bank.provider())

    @il.protect(provider=inn.name, intent=ROOM, amount=300, name="book_hotel", currency="usd")
    def book_hotel(grant):
        return inn.act(grant.token, "Harbour", 300)

    @il.protect(
        provider=bank.name,
        intent=PAYMENT,
        needs=[ROOM],
        if_differs="replace",
        name="pay",
        purpose="charge",
        currency="usd",
    )
    def pay(grant):
        grant.charged = sum(booking.amount for booking in grant.needs)
        receipt = bank.act(grant.token, "card", grant.charged)
        if reply_lost:
            raise TimeoutError("the bank's reply was lost")
        return receipt

    def lower(attempt, cents, paid):
        def call(grant):
            return bank.act(grant.token, "change", -grant.amount)

        return attempt.perform(
            PAYMENT, call, provider=bank.name, purpose="refund", key="goodwill-1", amount=cents, of=paid
        ).receipt

    if refused(told := outcome(lambda: ledger.run(trip, "book", lambda _: [book_hotel(), pay()]))):
        return bank.cents(), None, told
    standing = ledger.standing(trip)
    (paid,) = [effect.token for effect in standing.effects if effect.intent.kind == "payment"]
    told = outcome(lambda: ledger.run(trip, "goodwill-1", lambda attempt: lower(attempt, 80, paid)))
    return bank.cents(), standing.totals.get("payment"), told


def main():
    cents, total, told = scenario("plain", reply_lost=False)
    control((cents, total) == (220, 300), f"with the reply, {cents} stays charged; told {show(told)}")

    cents, total, told = scenario("lost", reply_lost=True)
    right = cents == 220 or (cents <= 300 and refused(told))
    verdict(
        right,
        f"the ledger had the charge of 300 as {total}; after a refund of 80 the card has paid {cents}; told {show(told)}",
    )


play(main)
