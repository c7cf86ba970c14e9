"""The tools of trips.md. The first job books the Harbour and fails before it finishes. The traveller changes to the
Station. Then the queue delivers the first job again.
Right: the Station and its charge still stand. The late job may be refused, or be handed what stands."""

import intentledger as il

from kit import Shop, control, name, outcome, play, serving, show, verdict

PRICES = {"Harbour": 300, "Station": 450}
ROOM, PAYMENT = il.Intent("lodging"), il.Intent("payment")


def scenario(label, jobs):
    inn, bank = Shop(f"{label}-inn"), Shop(f"{label}-bank")
    ledger = serving(inn.provider(), bank.provider())

    @il.protect(
        provider=inn.name,
        intent=ROOM,
        amount=lambda hotel: PRICES[hotel],
        if_differs="swap",
        name="book_hotel",
        currency="usd",
    )
    def book_hotel(grant, hotel):
        return inn.act(grant.token, hotel, PRICES[hotel])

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
        return bank.act(grant.token, "card", grant.charged)

    def arrange(hotel, fails):
        room = book_hotel(hotel)
        pay()
        if fails:
            raise ConnectionError("the agent dies before it can tell anyone")
        return room

    for step, hotel, fails in jobs:
        told = outcome(lambda: ledger.run(name(label), step, lambda _: arrange(hotel, fails)))
    return (inn.standing(), bank.cents()), len(bank.ever()), told


def main():
    crash, retry, change = ("book", "Harbour", True), ("book", "Harbour", False), ("change-1", "Station", False)
    right = (["Station"], 450)
    seen = scenario("in-order", [crash, retry, change, retry])[0]
    control(seen == right, f"with the retry before the change, {seen} stands")
    seen = scenario("rethought", [crash, ("book", "Station", False)])[0]
    control(seen == right, f"after a retry that chose the Station itself, {seen} stands")

    seen, charges, told = scenario("late", [crash, change, retry])
    verdict(
        seen == right and told != "Harbour",
        f"after the late retry {seen} stands; {charges} charges were made; it was told {show(told)}",
    )


play(main)
