"""The hotel and the card provider. `python -m intentledger serve examples.travel.providers` runs their checks."""

import os
from typing import Any

import httpx
import stripe

import intentledger as il
from intentledger.stripe import Stripe

hotel_api = httpx.Client(base_url=os.environ["HOTEL_URL"], timeout=3)
stripe_api = stripe.StripeClient(os.environ["STRIPE_KEY"], base_addresses={"api": os.environ["STRIPE_URL"]})


def find_booking(claim: il.Claim) -> Any:
    hits = hotel_api.get("/bookings", params={"reference": claim.token}).raise_for_status().json()
    return hits[0] if hits else None


def cancel_booking(claim: il.Claim) -> il.Finding:
    hotel_api.post(f"/bookings/{claim.receipt['id']}/cancel").raise_for_status()
    return il.Finding("cancelled")


hotels = il.Provider(
    "hotels", check=il.checks.lookup(find_booking), cancel=cancel_booking, late_call_bound=10, needs_token=True
)
cards = Stripe(stripe_api)
ledger = il.Ledger()
