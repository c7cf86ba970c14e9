"""Programs that leave out something which the ledger would need. The first argument is a bug's id.

With --control each says it, and must then be right, refused or listed."""

import contextlib
import sys

from lib import rig  # isort: split

import intentledger as il
from intentledger.testing import FakeProvider

ROOM, PAYMENT = il.Intent("lodging"), il.Intent("payment")
shop = FakeProvider("shop")


def said(**options):
    return options if rig.CONTROL else {}


def buy(attempt, intent, amount):
    terms = {"purpose": "charge" if intent == PAYMENT else "book", "currency": "usd", "amount": amount}
    return attempt.perform(intent, shop.pay, provider=shop.provider, request=intent.kind, **terms).token


choice = {"hotel": "Harbour"}


@il.protect(provider=shop.provider, intent=ROOM, **said(request=lambda: choice))
def book(grant):
    return shop.act(grant.token, choice["hotel"])


def choice_in_a_global(ledger):
    """A retry's other hotel is handed the first one's receipt."""
    with ledger.begin("trip", "book"):
        book()
    choice["hotel"] = "Station"
    with contextlib.suppress(il.Differs):
        return ledger.run("trip", "book", lambda _: book()) != "Station"


def second_shop(ledger):
    """A second shop's order with the same number is told that it has paid."""

    def pay(cents):
        return ledger.run("trip", "pay", lambda attempt: buy(attempt, PAYMENT, cents), **said(input=cents))

    first = pay(300)
    with contextlib.suppress(il.Conflict):
        return pay(450) == first


def skipped_payment(ledger):
    """A step that was to book and pay finishes with its room unpaid."""
    with contextlib.suppress(il.Unmet):
        return ledger.run("trip", "book", lambda attempt: buy(attempt, ROOM, 300), **said(requires=[PAYMENT]))


PROGRAMS = {"P36": choice_in_a_global, "OR5": second_shop, "TU1": skipped_payment}


def scenario(cluster):
    program, ledger = PROGRAMS[sys.argv[1]], il.Ledger()
    ledger.set_provider(shop.provider)
    ledger.serve(shop.provider)
    return program(ledger) and not cluster.listed("trip") and program.__doc__


rig.main(scenario)
