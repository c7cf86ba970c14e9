"""Runs on an earlier Python SDK than the last, which must work rightly with today's nodes or be refused clearly.

usage: earlier_sdk.py ADDR works|refused

The second word says what becomes of its workers. Its agents always work.
"""

import sys
from contextlib import suppress

import intentledger as il

ROOM = il.Intent("lodging", span=il.nights("2030-05-03", "2030-05-06"))
rooms = {}  # The hotel's books, by token.


def cancel(claim):
    rooms.pop(claim.token, None)
    return il.Finding("cancelled")


hotels = il.Provider("hotels", check=il.checks.lookup(lambda claim: rooms.get(claim.token)), cancel=cancel)


def book(attempt, hotel, if_differs="keep", loses_answer=False):
    def call(grant):
        rooms[grant.token] = hotel
        if loses_answer:
            raise ConnectionError
        return hotel

    return attempt.perform(ROOM, call, provider=hotels, request=hotel, if_differs=if_differs).receipt


def expect(what, got, wanted):
    if got != wanted:
        sys.exit(f"{what}: got {got!r}, wanted {wanted!r}")


def retry(ledger, task, if_differs):
    """Books the Harbour, dies, and asks for the Station. Returns the retry's receipt, and what stands."""
    rooms.clear()
    with suppress(TimeoutError), ledger.begin(task, "hotel") as attempt:
        book(attempt, "Harbour")
        raise TimeoutError
    return ledger.run(task, "hotel", lambda attempt: book(attempt, "Station", if_differs)), list(rooms.values())


def workers_work(ledger):
    ledger.serve(hotels)
    expect("a retry that replaces", retry(ledger, "replaces", "replace"), ("Station", ["Station"]))
    rooms.clear()
    told = ledger.run("checked", "hotel", lambda attempt: book(attempt, "Harbour", loses_answer=True))
    expect("a call whose answer is lost", (told, list(rooms.values())), ("Harbour", ["Harbour"]))


def workers_are_refused(ledger):
    try:
        ledger.serve(hotels)
    except il.Invalid as refusal:
        expect(f"advice to upgrade in {refusal}", "upgrade it" in str(refusal), True)
    else:
        sys.exit("its worker was let in")


with il.Ledger(sys.argv[1]) as ledger:
    ledger.set_provider(hotels)
    expect("a retry that keeps", retry(ledger, "keeps", "keep"), ("Harbour", ["Harbour"]))
    expect("a finished step", ledger.run("keeps", "hotel", lambda attempt: book(attempt, "Station")), "Harbour")
    {"works": workers_work, "refused": workers_are_refused}[sys.argv[2]](ledger)
