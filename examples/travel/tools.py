"""The business: hold the card, book a room, and take what it costs."""

from functools import partial
from typing import Annotated, Any

from langgraph.prebuilt import InjectedState

import intentledger as il

from .local_hotel import PRICES
from .providers import cards, hotel_api, hotels, ledger

Trip = Annotated[dict[str, Any], InjectedState("trip")]

ROOM, PAYMENT = WHOLE_TRIP = il.Intent("lodging"), il.Intent("payment")
on_card = partial(il.protect, provider=cards.provider, intent=PAYMENT, currency="usd")


def card(trip: Trip) -> dict[str, Any]:
    return {"customer": trip["customer"], "payment_method": trip["card"], "metadata": {"trip": trip["id"]}}


def price(trip: Trip, hotel: str) -> int:
    return int(PRICES[hotel] * trip["nights"])


def price_change(trip: Trip, needs: list[il.Claim]) -> int:
    """It leaves out this request's own change, so that a retry asks for the same. A refund is not taken back."""
    earlier = [e for e in ledger.entries(trip["id"]) if e.kind == "payment" and e.key != trip["request"]]
    return il.total(needs) - sum(e.paid + e.refunded for e in earlier)


@on_card(purpose="hold", amount=lambda trip: trip["cap"], request=card)
def hold_card(grant: il.Grant, trip: Trip) -> Any:
    """Authorize the traveller's card for the most that the trip may cost."""
    return cards.send(grant)


@il.protect(provider=hotels, intent=ROOM, purpose="book", currency="usd", amount=price, if_differs="keep_or_swap")
def book_hotel(grant: il.Grant, trip: Trip, hotel: str) -> Any:
    """Book the trip's room."""
    booking = {"reference": grant.token, "hotel": hotel, "trip": trip["id"], "nights": trip["nights"]}
    answer = hotel_api.post("/bookings", json=booking)
    if answer.status_code == 409:
        raise il.Declined("sold out")
    return answer.raise_for_status().json()


@on_card(purpose="capture", needs=[ROOM], amount=il.total, releases_rest=True)
def capture_card(grant: il.Grant) -> Any:
    """Take the room's price from the hold."""
    return cards.send(grant)


@on_card(purpose="add", needs=[ROOM], amount=price_change, key=lambda trip: trip["request"])
def adjust_card(grant: il.Grant, trip: Trip) -> Any:
    """Charge or return the difference, once the room has changed."""
    return cards.send(grant)


def cancel_trip(attempt: il.Attempt) -> None:
    for effect in ledger.standing(attempt.task).effects:
        attempt.cancel(effect.token)
