"""Passes Stripe's events on to the ledger.

Events come late, twice and out of order. So an event only names an object, which is then read afresh.
"""

from contextlib import suppress

import stripe

from .._blocking import Ledger
from ..errors import NotFound, TaskClosed
from ._calls import FAILED, is_own_cancellation, tag
from ._cancel import still_paid
from ._units import from_stripe


def handle(client: stripe.StripeClient, ledger: Ledger, event: stripe.Event) -> None:
    with suppress(NotFound, TaskClosed):  # Another ledger made it, or its task has shrunk to a tombstone.
        if event.type in ("payment_intent.canceled", "payment_intent.succeeded"):
            _payment_ended(ledger, client.v1.payment_intents.retrieve(event.data.object["id"]))
        elif event.type in ("refund.created", "refund.updated", "refund.failed"):
            _refund_moved(client, ledger, client.v1.refunds.retrieve(event.data.object["id"]))
        elif event.type == "charge.dispute.closed":
            _dispute_closed(client, ledger, client.v1.disputes.retrieve(event.data.object["id"]))


def _payment_ended(ledger: Ledger, payment: stripe.PaymentIntent) -> None:
    if not (token := tag(payment, "slot_token")):
        return
    if payment.status == "canceled" and not is_own_cancellation(payment):
        ledger.report(token, "ended")
    elif payment.status == "succeeded" and payment.capture_method == "manual" and not tag(payment, "capture_token"):
        amount, receipt = from_stripe(payment.amount_received, payment.currency), {"id": payment.id}
        ledger.record(token, "capture", key=payment.id, amount=amount, receipt=receipt, releases_rest=True)


def _refund_moved(client: stripe.StripeClient, ledger: Ledger, refund: stripe.Refund) -> None:
    payment, failed = str(refund.payment_intent or ""), refund.status in FAILED
    receipt = {"id": refund.id, "payment": payment}
    if token := tag(refund, "slot_token"):  # A cancellation made it.
        if failed and still_paid(client, payment) > 0:  # Otherwise a later try has made up for it.
            ledger.report(token, "undo_failed", receipt=receipt, amount=from_stripe(refund.amount, refund.currency))
    elif token := tag(refund, "refund_token"):
        if failed:
            ledger.report(token, "ended")
        elif refund.status == "succeeded":
            ledger.report(token, "confirmed", receipt=receipt)
    elif payment and (token := tag(client.v1.payment_intents.retrieve(payment), "slot_token")):
        amount = from_stripe(refund.amount, refund.currency)
        ledger.record(token, "refund", key=refund.id, amount=amount, receipt=receipt, failed=failed)


def _dispute_closed(client: stripe.StripeClient, ledger: Ledger, dispute: stripe.Dispute) -> None:
    """A dispute that is lost has returned the money for good, as a refund does."""
    if dispute.status != "lost" or not (payment := str(dispute.payment_intent or "")):
        return
    if token := tag(client.v1.payment_intents.retrieve(payment), "slot_token"):
        amount = from_stripe(dispute.amount, dispute.currency)
        receipt = {"id": dispute.id, "payment": payment, "dispute": True}
        ledger.record(token, "refund", key=dispute.id, amount=amount, receipt=receipt)
