"""Python SDK: a call of one tool passes for a repeat of another tool's, since the default request leaves the tool
out.

`book_economy(flight)` and `book_business(flight)` name one intent at one provider, and give no amount. (1) With the
default `if_differs`, an attempt books economy and fails, and its retry chooses business. (2) With "swap", economy is
booked, and a later step is asked for the upgrade.

Right: another tool is another call. (1) raises Differs, and (2) swaps, or is refused. Neither step finishes with
business class while only economy stands. The control has one tool, with the cabin as an argument."""

import contextlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk()
import intentledger as il

seats = {}


def cancel(claim):
    seats.pop(claim.token, None)
    return il.Finding("cancelled")


airline = il.Provider(
    "airline", check=il.checks.lookup(lambda claim: seats.get(claim.token)), cancel=cancel, late_call_bound=60
)


def tools(if_differs):
    protect = il.protect(provider=airline, intent=il.Intent("flight"), if_differs=if_differs)

    def sell(grant, cabin):
        seats[grant.token] = cabin
        return {"booking": grant.token}

    @protect
    def book(grant, flight: str, cabin: str):
        return sell(grant, cabin)

    @protect
    def book_economy(grant, flight: str):
        return sell(grant, "economy")

    @protect
    def book_business(grant, flight: str):
        return sell(grant, "business")

    if rig.CONTROL:
        return lambda flight: book(flight, "economy"), lambda flight: book(flight, "business")
    return book_economy, book_business


def scenario():
    wrong = []
    with rig.Cluster():
        ledger = il.Ledger()
        ledger.set_provider(airline)
        ledger.serve(airline)
        for if_differs, second in (("refuse", "book"), ("swap", "upgrade")):
            seats.clear()
            economy, business = tools(if_differs)
            with contextlib.suppress(ConnectionError), ledger.begin(f"trip-{if_differs}", "book") as attempt:
                economy("TP 101")
                if second == "book":
                    raise ConnectionError("the model is unreachable")
                attempt.finish()
            try:
                told = ledger.run(f"trip-{if_differs}", second, lambda _: business("TP 101") and "booked in business")
            except il.Refused as refusal:
                told = type(refusal).__name__
            print(f"{if_differs}: the step ended with {told!r}, and the airline has {list(seats.values())}")
            if told == "booked in business" and list(seats.values()) != ["business"]:
                wrong.append(
                    f"with {if_differs!r}, book_business succeeded, and the airline has {list(seats.values())}"
                )
    return "; ".join(wrong)


rig.main(scenario)
