"""Flight, hotel and payment, through a crash, changes of hotel and a refund. docs/trips.md explains it."""

import uuid
from contextlib import suppress
from functools import partial

import intentledger as il

PRICES = {"TP 101": 200, "Harbour": 300, "Quay": 350, "Station": 450}
books = {}  # Stands in for the airline, the hotels and the bank: what each has sold, by our reference.


def sell(reference, what, price):
    books[reference] = {"what": what, "price": price}
    return books[reference]


def cancel(record):
    for part in [*record.amended, record]:
        books.pop(part.token, None)
    return il.Finding("cancelled")


find = il.checks.lookup(lambda record: books.get(record.token))
agency = il.Provider("agency", check=find, cancel=cancel, late_call_bound=60, needs_token=True)
ledger = il.Ledger()
ledger.set_provider(agency)
ledger.serve(agency)

FLIGHT, ROOM, PAYMENT = il.Intent("flight"), il.Intent("lodging"), il.Intent("payment")
protect = partial(il.protect, provider=agency, currency="usd")


@protect(intent=FLIGHT, purpose="book", budget="travel", amount=lambda number: PRICES[number])
def book_flight(grant, number):
    return sell(grant.token, number, grant.amount)


@protect(intent=ROOM, purpose="book", budget="travel", amount=lambda hotel: PRICES[hotel], if_differs="keep_or_swap")
def book_hotel(grant, hotel):
    return sell(grant.token, hotel, grant.amount)


@protect(intent=PAYMENT, purpose="charge", needs=[FLIGHT, ROOM], amount=il.total, if_differs="replace")
def pay(grant):
    return sell(grant.token, "card", grant.amount)


@protect(intent=PAYMENT, purpose="refund", key=lambda case: case, amount=lambda dollars: dollars)
def refund(grant, case, dollars):
    return sell(grant.token, "refund", -grant.amount)


def arrange(hotel, crash=False):
    book_flight("TP 101")
    book_hotel(hotel)
    pay()
    if crash:
        raise ConnectionError("the agent dies before it can tell anyone")


def show(title):
    print(title, ", ".join(f"{sale['what']} ${sale['price']}" for sale in books.values()))


trip = f"trip-{uuid.uuid4()}"  # Normally the business's own name for it.
message = {"traveller": "t-17", "city": "Lisbon"}
ledger.set_task(trip, budgets={"travel": 2000})
with suppress(ConnectionError):
    ledger.run(trip, "book", lambda _: arrange("Harbour", crash=True), input=message)
show("After the crash: ")
ledger.run(trip, "book", lambda _: arrange("Quay"), input=message)  # Its model chooses another hotel.
show("After the retry: ")
ledger.run(trip, "change-1", lambda _: arrange("Station"))
show("After the change:")
print(ledger.standing(trip).totals)

try:
    ledger.run(trip, "book", lambda _: arrange("Harbour"))
except il.Undone as refusal:
    print("Overtaken by", *refusal.changed_by)

ledger.run(trip, "change-2", lambda _: book_hotel("Quay"), leave_unfounded=True)
print([(claim.intent.kind, claim.loose_ends) for claim in ledger.get_task(trip).open])
ledger.run(trip, "change-2/pay", lambda _: pay())
show("After the payment agent:")
print(ledger.get_task(trip).open)

for chat in "chat-1", "chat-2":
    ledger.run(trip, chat, lambda _: refund("complaint-7", 50))
ledger.run(trip, "change-3", lambda _: arrange("Harbour"))
show("After the refund:")
print([entry.paid for entry in ledger.entries(trip) if entry.kind == "payment"])
