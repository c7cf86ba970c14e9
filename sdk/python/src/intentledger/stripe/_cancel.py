"""Undoes a whole sale: it releases what is held, and refunds what is paid."""

import uuid
from typing import Any

import stripe

from .._model import Claim
from .._provider import Finding
from ._calls import FAILED, payment_of, refunds_of, release, tag
from ._units import from_stripe


def cancel(client: stripe.StripeClient, claim: Claim) -> Finding:
    payments = sorted({*map(payment_of, claim.amended), payment_of(claim)} - {""})
    for payment in payments:
        outcome = _try_undo(client, claim, payment).outcome
        if outcome == "kept" and payment != payments[0]:  # The earlier ones have gone back.
            left = sum(still_paid(client, name) for name in payments) - _lost_in_disputes(claim)
            return Finding("kept", amount=left) if left > 0 else Finding("cancelled")
        if outcome != "cancelled":
            return Finding(outcome)
    return Finding("cancelled" if payments or not claim.amount else "unknown")


def still_paid(client: stripe.StripeClient, name: str) -> int:
    """What a payment has taken, less its refunds that have not failed."""
    payment = client.v1.payment_intents.retrieve(name)
    returned = sum(refund.amount for refund in refunds_of(client, name) if refund.status not in FAILED)
    return from_stripe(payment.amount_received - returned, payment.currency)


def _lost_in_disputes(claim: Claim) -> int:
    """Those that the ledger has on record. Stripe does not count them among a payment's refunds."""
    parts = [each.part for each in (*claim.amended, claim)]
    return sum(part.amount for part in parts if part.purpose == "refund" and part.key.startswith(("dp_", "du_")))


def _try_undo(client: stripe.StripeClient, claim: Claim, name: str) -> Finding:
    try:
        return _undo(client, claim, name)
    except stripe.InvalidRequestError as e:
        if e.code not in ("charge_already_refunded", "charge_disputed"):
            raise
        # Someone else's refund may be pending, and the next look will show how it ends.
        return Finding("kept" if e.code == "charge_disputed" else "unknown")


def _undo(client: stripe.StripeClient, claim: Claim, name: str) -> Finding:
    """Looks first, since a part may have been refunded before, and a pending refund may yet fail.

    What was paid comes from Stripe, since the claim's amount may be unknown.
    """
    payment = release(client, name)
    if payment.status not in ("succeeded", "canceled"):
        return Finding("unknown")
    paid, refunds = payment.amount_received, refunds_of(client, name)
    returned = sum(r.amount for r in refunds if r.status == "succeeded")
    if returned >= paid:
        return Finding("cancelled")
    if any(r.status in ("pending", "requires_action") for r in refunds):
        return Finding("unknown")
    if sum(r.status in FAILED and tag(r, "slot_token") == claim.token for r in refunds) > claim.part.failed_cancels:
        return Finding("kept")
    # With no amount Stripe refunds what is left, so this can never return too much. So each try has a key of
    # its own. Under one key Stripe would answer all with the first one's error, for a day.
    params: Any = {"payment_intent": name, "metadata": {"slot_token": claim.token}}
    refund = client.v1.refunds.create(params, {"idempotency_key": f"{claim.token}-refund-{uuid.uuid4()}"})
    if refund.status in FAILED:
        return Finding("kept")
    return Finding("cancelled" if refund.status == "succeeded" and returned + refund.amount >= paid else "unknown")
