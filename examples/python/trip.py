"""Flight, hotel and payment, through a crash and a change of hotel. docs/trips.md explains it."""

import uuid
from contextlib import suppress

import intentledger as il

PRICES = {"TP 101": 200, "Harbour": 300, "Station": 450}
books = {}  # Stands in for the airline, the hotels and the bank: what each has sold, by our reference.


def sell(reference, what, price):
    books[reference] = {"what": what, "price": price}
    return books[reference]


def cancel(record):
    books.pop(record.token, None)
    return il.Finding("cancelled")


find = il.checks.lookup(lambda record: books.get(record.token))
agency = il.Provider("agency", check=find, cancel=cancel, late_call_bound=60)
ledger = il.Ledger()
ledger.set_provider(agency)
ledger.serve(agency)

FLIGHT, ROOM, PAYMENT = il.Intent("flight"), il.Intent("lodging"), il.Intent("payment")


@il.protect(provider=agency, intent=FLIGHT, amount=lambda number: PRICES[number])
def book_flight(grant, number):
    return sell(grant.token, number, PRICES[number])


@il.protect(provider=agency, intent=ROOM, amount=lambda hotel: PRICES[hotel], if_differs="swap")
def book_hotel(grant, hotel):
    return sell(grant.token, hotel, PRICES[hotel])


@il.protect(provider=agency, intent=PAYMENT, needs=[FLIGHT, ROOM], if_differs="replace")
def pay(grant):
    grant.charged = sum(booking.amount for booking in grant.needs)
    return sell(grant.token, "card", grant.charged)


def arrange(hotel, crash=False):
    book_flight("TP 101")
    book_hotel(hotel)
    pay()
    if crash:
        raise ConnectionError("the agent dies before it can tell anyone")


def show(title):
    print(title, ", ".join(f"{sale['what']} ${sale['price']}" for sale in books.values()))


trip = f"trip-{uuid.uuid4()}"  # Normally the business's own name for it.
with suppress(ConnectionError):
    ledger.run(trip, "book", lambda _: arrange("Harbour", crash=True))
show("After the crash: ")
ledger.run(trip, "book", lambda _: arrange("Harbour"))
show("After the retry: ")
ledger.run(trip, "change-1", lambda _: arrange("Station"))
show("After the change:")
print(ledger.standing(trip).totals)
