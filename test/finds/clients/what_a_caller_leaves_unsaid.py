"""Programs that leave out something which the ledger would need. The first argument is a bug's id.

With --control each says it, and must then be right, refused or listed."""

import contextlib
import contextvars
import sys

from lib import rig  # isort: split

import intentledger as il
from intentledger.testing import FakeProvider

ROOM, FLIGHT, PAYMENT = il.Intent("lodging"), il.Intent("flight"), il.Intent("payment")
shop = FakeProvider("shop")


def said(**options):
    return options if rig.CONTROL else {}


def buy(attempt, intent, amount, **options):
    return attempt.perform(intent, shop.pay, provider=shop.provider, amount=amount, **options).token


def hidden_choice(ledger):
    """A retry's other hotel is handed the first one's receipt."""
    choice = {"hotel": "Harbour"}

    def send(grant):
        return shop.act(grant.token, choice["hotel"])

    def book(attempt):
        return attempt.perform(ROOM, send, provider=shop.provider, **said(request=choice)).receipt

    with ledger.begin("trip", "book") as first:
        book(first)
    choice["hotel"] = "Station"
    with contextlib.suppress(il.Differs, il.Invalid):
        return ledger.run("trip", "book", book) != "Station"


def second_shop(ledger):
    """A second shop's order with the same number is told that it has paid."""

    def pay(cents):
        return ledger.run("trip", "pay", lambda attempt: buy(attempt, PAYMENT, cents), **said(input=cents))

    first = pay(300)
    with contextlib.suppress(il.Conflict):
        return pay(450) == first


def two_currencies(ledger):
    """30,000 yen and 200 euros are charged as 30,200."""
    with ledger.begin("trip", "book") as attempt:
        buy(attempt, ROOM, 30_000, **said(currency="jpy"))
        buy(attempt, FLIGHT, 200, **said(currency="eur"))
        with contextlib.suppress(il.Conflict, il.Invalid):
            return buy(attempt, PAYMENT, il.total, needs=[ROOM, FLIGHT])


def skipped_payment(ledger):
    """A step that was to book and pay finishes with its room unpaid."""
    with contextlib.suppress(il.Unmet):
        return ledger.run("trip", "book", lambda attempt: buy(attempt, ROOM, 300), **said(requires=[PAYMENT]))


def kept_client(ledger):
    """A step books by itself, pays through a client that another task has connected, and finishes unpaid."""
    pay = il.protect(provider=shop.provider, intent=PAYMENT, amount=300)(shop.pay)
    with ledger.begin("another trip", "greet"):
        kept = contextvars.copy_context()

    def work(attempt):
        buy(attempt, ROOM, 300)
        with contextlib.suppress(il.Ended):
            return kept.run(pay)
        return "sorry"

    with contextlib.suppress(il.Unmet):
        return ledger.run("trip", "book", work, **said(requires=[PAYMENT])) == "sorry"


def second_chat(ledger):
    """A customer who has been told of a refund asks for it again, and gets it again."""

    def refund(attempt):
        if rig.CONTROL:
            return buy(attempt, PAYMENT, 80, purpose="refund", key="return-1")
        (charge,) = ledger.standing("trip").effects
        return buy(attempt, PAYMENT, charge.amount - 80, amends=charge.token, request={"cents": 80})

    ledger.run("trip", "pay", lambda attempt: buy(attempt, PAYMENT, 300))
    ledger.run("trip", "chat-1", refund)
    with contextlib.suppress(il.Conflict):
        ledger.run("trip", "chat-2", refund)
    return ledger.standing("trip").effects[0].amount != 220


PROGRAMS = {
    "P36": hidden_choice,
    "KU10": hidden_choice,
    "OR5": second_shop,
    "KU7": two_currencies,
    "TU1": skipped_payment,
    "PY1": kept_client,
    "VB9": second_chat,
}


def scenario(cluster):
    if sys.argv[1] == "TS9":
        told = cluster.ts("unsaid").expect("ended")
        return told.get("result") == "Harbour" and hidden_choice.__doc__
    program, ledger = PROGRAMS[sys.argv[1]], il.Ledger()
    ledger.set_provider(shop.provider)
    ledger.serve(shop.provider)
    return program(ledger) and not cluster.listed("trip") and program.__doc__


rig.main(scenario)
