"""The manual's tools, and steps that run in a process of their own."""

from desk import PAYMENT, ROOM, books, il, need, protect, sell, worker


@protect(intent=ROOM, purpose="book", amount=lambda price: price, if_differs="keep_or_swap")
def book(grant, hotel: str, price: int) -> str:
    """Book the hotel."""
    if hotel == "Full":
        raise il.Declined("it is sold out")
    return sell(grant, hotel)


@protect(intent=PAYMENT, purpose="charge", needs=[ROOM], amount=il.total, if_differs="replace")
def pay(grant) -> str:
    """Charge the card for the room."""
    return sell(grant, "card")


@protect(intent=PAYMENT, purpose="hold", amount=lambda cents: cents)
def hold(grant, cents: int) -> str:
    """Put a hold on the card."""
    return sell(grant, "card")


def run(task, step, work, **options):
    return worker(lambda: il.Ledger().run(task, step, work, **options))


def set_room(task, step, hotel, price):
    got = worker(lambda: il.Ledger().step(task, step).call(book, hotel, price))
    need([row for row in books(task) if row[1] == "book"] == [(hotel, "book", price)], f"{step} gave {got}")
