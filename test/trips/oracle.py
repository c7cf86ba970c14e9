"""The laws. They see the providers' books, what callers asked and were told, and the ledger's standing amounts."""

from functools import partial
from itertools import combinations
from typing import NamedTuple

NEVER = float("inf")


class Booking(NamedTuple):
    token: str  # Of its latest amendment.
    thing: str
    what: str
    cents: int
    parts: list


def bookings(sales):
    live = [sale for sale in sales if sale.state == "live"]
    chains = [[part for part in live if part.root == sale.token] for sale in live if sale.root == sale.token]
    return [Booking(c[-1].token, c[0].thing, c[-1].what, sum(part.cents for part in c), c) for c in chains]


def judge(sales, requests, standing):
    """All that is wrong, the plainest first."""
    books = bookings(sales)
    laws = one_room(books), same_as_books(books, standing), refunds(books, sales, requests)
    laws += some_order(books, sales, requests), paid(books, requests), nothing_lost(books, sales, requests)
    laws += (apologies(sales, requests),)
    return list(dict.fromkeys(finding for law in laws for finding in law))


def nights(what):
    return set(range(*map(int, what.split()[1].split("-")))) if " " in what else {"the flight"}


def one_room(books):
    for a, b in combinations(books, 2):
        if a.thing == b.thing != "card" and nights(a.what) & nights(b.what):
            yield "1 two bookings for one need"


def same_as_books(books, standing):
    sold = {booking.token: booking.cents for booking in books}
    if sold.keys() != standing.keys():
        yield "2 the ledger's effects are not those of the books"
    elif sold != standing:
        yield "2 the ledger's amount is not that of the books"


def refunds(books, sales, requests):
    for request in (r for r in requests if r.verb == "refund"):
        made = [sale for sale in sales if sale.step == request.step and sale.state != "declined"]
        in_force = [part for booking in books for part in booking.parts if part in made]
        if len(in_force) > 1:
            yield "4 one refund is made twice"
        elif request.done and not made:
            yield "3 a refund that was told done was never made"
        elif request.done and not in_force and not any(wishes(r, "card", sales)[1] for r in requests):
            # After a change of bookings, pay() may replace the charge, refund and all.
            old, *since = (s for s in sales[[s.token for s in sales].index(made[-1].root) :] if s.thing)
            new = next((s for s in since if s.thing != "card" or s.what == "charge"), None)
            if old.state == "cancelled" and new and (new.what, new.cents) == (old.what, old.cents):
                yield "3 a refund is charged again, though no booking has changed"


def apologies(sales, requests):
    for request in requests:
        if request.given_up and not any(s.step == request.step and s.state in ("live", "cancelled") for s in sales):
            yield "3 a step finishes with an apology for a failed call"


def wishes(request, thing, sales):
    """What a request's deliveries asked to have for a guest or as the flight, and the tokens they asked to cancel."""
    puts = {args["number"] for _, args in request.tried if "number" in args and thing == "flight"}
    stays = [args for _, args in request.tried if thing in args.get("guests", [args.get("guest")])]
    puts |= {f"{stay['hotel']} {stay['start']}-{stay['end']}" for stay in stays}
    return puts, {args.get("token") for _, args in request.tried} & {s.token for s in sales if s.thing == thing}


def outcomes(request, puts, cancels, held):
    """What a guest may have after a request, run alone. One that was not told done may stop anywhere."""
    less = [held - {old} for old in held]
    if not puts:
        after = [*less, frozenset()]
    elif cancels or request.verb in ("move", "resize"):
        after = [rest | {new} for rest in less or ([held] if cancels else []) for new in puts]
    else:
        after = [frozenset(old for old in held if nights(old) != nights(new)) | {new} for new in puts]
    return after if request.done else [*after, *less, held]


def some_order(books, sales, requests):
    """Each guest's rooms, and the flight, are as after the requests in some order, each run once.

    A request goes before those that were asked for after it was told done, or after it had acted on this guest.
    """
    for thing in sorted({sale.thing for sale in sales} - {"card", ""}):
        own = [sale for sale in sales if sale.thing == thing]
        moves = [(s.ended_at, NEVER, lambda held: [held, *(held - {old} for old in held)]) for s in own if s.ended_at]
        for request in requests:
            puts, cancels = wishes(request, thing, sales)
            acted = [s.at for s in own if s.step == request.step and s.state in ("live", "cancelled")]
            acted += [at for token, at in request.cancelled_at.items() if token in cancels]
            if request.done and puts and not (puts := {new for new in puts if f"{thing} {new}" in request.done}):
                yield "3 a request is told done, with another booking than it asked for"
            if puts or cancels:
                latest = min([*acted, request.done_at if request.done else NEVER])
                moves.append((request.asked_at, latest, partial(outcomes, request, puts, cancels)))
        have = frozenset(booking.what for booking in books if booking.thing == thing)
        if have not in (ends := reachable(moves)):
            more = all(len(have) > len(end) for end in ends) and ends
            yield (
                "3 a booking stands that no order of the requests leaves"
                if more
                else "3 a request told done does not show"
            )


def reachable(moves):
    """A move is its earliest time, its latest, and a function from a state to those that may follow."""
    states = {(frozenset(range(len(moves))), frozenset())}
    for _ in moves:
        states = {
            (left - {i}, after)
            for left, held in states
            for i in left
            if not any(moves[j][1] <= moves[i][0] for j in left - {i})
            for after in moves[i][2](held)
        }
    return {held for _, held in states}


def paid(books, requests):
    owed = sum(booking.cents for booking in books if booking.thing != "card")
    charged = sum(booking.parts[0].cents for booking in books if booking.thing == "card")
    paying = [request for request in requests if ("pay", {}) in request.calls]
    last_paid = max((request.asked_at for request in paying if request.done), default=-1)
    # A caller that was not told done knows that the trip may be unpaid, until a later request pays.
    warned = any(not r.done and r.verb != "refund" and r.last_at > last_paid for r in requests)
    if charged > owed:
        yield "5 the card has paid for more than stands"
    elif charged < owed and paying and not warned:
        yield "5 nothing is paid for what stands" if not charged else "5 the card has paid for less than stands"


def nothing_lost(books, sales, requests):
    for thing in sorted({sale.thing for sale in sales} - {"card", ""} - {booking.thing for booking in books}):
        promised = [r.asked_at for r in requests if r.done and f"sold {thing}" in r.done]
        let_go = [r.last_at for r in requests if r.verb == "call off" or wishes(r, thing, sales)[1]]
        if promised and max(promised) > max(let_go, default=-1):
            yield "6 the traveller has lost a booking"
