"""Holds, captures, refunds and webhooks on the packaged Stripe provider. test_stripe.py has charges and cancels."""

import asyncio
import time

import pytest
import stripe
from conftest import eventually

import intentledger as il
from examples.stripe.local_stripe import API_KEY, WEBHOOK_SECRET, LocalStripe, signed
from intentledger.stripe import Stripe

stripe.enable_telemetry = False
PAYMENT, CARD = il.Intent("payment"), {"payment_method": "pm_card_visa"}
INVOICE = il.Intent("invoice")
"""Only under another kind than "payment" may a charge leave out its purpose."""


class Shop:
    intent = PAYMENT

    def __init__(self, ledger, task, server):
        client = stripe.StripeClient(API_KEY, base_addresses={"api": server.url})
        self.ledger, self.task, self.server = ledger, task, server
        self.cards = Stripe(client, task, key_life=server.key_life)
        ledger.set_provider(self.cards.provider)

    def serve(self):
        self.ledger.serve(self.cards.provider)
        return self

    def send(self, purpose, amount=None, *, step="", patience=90, **terms):
        if purpose in ("charge", "hold"):
            terms = {"currency": "eur", "request": CARD} | terms
        with self.ledger.begin(self.task, step or purpose + terms.get("key", ""), patience=patience) as attempt:
            terms |= {"provider": self.cards.provider, "purpose": purpose, "amount": amount}
            made = attempt.perform(self.intent, self.cards.send, **terms)
            attempt.finish()
            return made

    def cancel(self, step="cancel"):
        (sale,) = self.ledger.standing(self.task).effects
        return self.ledger.run(self.task, step, lambda attempt: attempt.cancel(sale.token).state)

    def take_webhooks(self):
        """All events so far, newest first and then once more in order."""
        for event in [*reversed(self.server.events), *self.server.events]:
            self.cards.webhook(self.ledger, *signed(event), WEBHOOK_SECRET)

    def books(self):
        """What Stripe has taken and holds, once the ledger's entries agree with that."""
        returned = sum(r["amount"] for r in self.server.refunds if r["status"] != "failed")
        paid = sum(p["amount_received"] for p in self.server.payments) - returned
        held = sum(p["amount_capturable"] for p in self.server.payments)
        entries = self.ledger.entries(self.task)
        assert (sum(e.paid for e in entries), sum(e.held for e in entries)) == (paid, held)
        return paid, held

    def listed(self):
        return [end for claim in self.ledger.get_task(self.task).open for end in claim.loose_ends]


@pytest.fixture
def server():
    with LocalStripe() as server:
        yield server
        server.shutdown()


@pytest.fixture
def shop(ledger, task, server):
    return Shop(ledger, task, server).serve()


CALLS = [
    ("hold", 500, {}, (0, 500)),
    ("capture", 300, {"releases_rest": True}, (300, 0)),
    ("add", 150, {"key": "night"}, (450, 0)),
    ("refund", 250, {"key": "return-1"}, (200, 0)),
    ("add", -100, {"key": "cheaper"}, (100, 0)),
]


@pytest.mark.parametrize("faults", [[], ["lost"], ["unsent"], ["429"], ["500-acted"], ["lost", "429"]], ids=str)
def test_each_call_acts_once_whatever_goes_wrong(shop, server, faults):
    for purpose, amount, terms, books in CALLS:
        server.faults.extend(faults)
        shop.send(purpose, amount, **terms)
        server.faults.clear()
        assert shop.books() == books
    assert shop.cancel() == "compensated"
    shop.take_webhooks()
    assert (shop.books(), shop.listed()) == ((0, 0), [])


def test_each_call_is_found_once_its_key_has_expired(ledger, task, server):
    server.key_life = 0.01
    shop = Shop(ledger, task, server)
    for purpose, amount, terms, books in CALLS:
        server.faults.append("lost")
        with pytest.raises(il.Unresolved):
            shop.send(purpose, amount, patience=0, **terms)
        time.sleep(server.key_life)
        worker = ledger.serve(shop.cards.provider)
        shop.send(purpose, amount, **terms)
        worker.close()
        assert shop.books() == books
    assert len(server.answers) == len(CALLS)


@pytest.mark.parametrize("faults", [[], ["lost"]], ids=str)
@pytest.mark.parametrize("how", ["release", "cancel"])
def test_a_hold_is_given_up(shop, server, how, faults):
    shop.send("hold", 500)
    server.faults.extend(faults)
    shop.cancel() if how == "cancel" else shop.send("release")
    shop.take_webhooks()
    assert (shop.books(), shop.listed()) == ((0, 0), [])


@pytest.mark.parametrize(
    ("purpose", "terms", "advice"),
    [("capture", {}, "releases_rest"), ("charge", {"request": "visa", "if_differs": "swap"}, "payment_method")],
)
def test_what_stripe_cannot_do_is_refused_unsent(shop, server, purpose, terms, advice):
    shop.send("hold", 500)
    with pytest.raises(il.Invalid, match=advice):
        shop.send(purpose, 300, **terms)
    assert (shop.books(), server.answers) == ((0, 500), [200])


def test_a_declined_hold_frees_its_slot(shop):
    with pytest.raises(il.NotPerformed, match="card_declined"):
        shop.send("hold", 500, request={"payment_method": "pm_card_chargeDeclined"})
    shop.send("hold", 500)
    assert shop.books() == (0, 500)


def test_a_hold_that_has_lapsed_is_not_captured(shop, server):
    shop.send("hold", 500)
    server.cancel("pi_1", "automatic")
    with pytest.raises(il.NotPerformed):
        shop.send("capture", 500)
    shop.take_webhooks()
    assert shop.books() == (0, 0)


def test_a_capture_and_a_refund_in_the_dashboard_are_recorded(shop, server):
    shop.send("hold", 500)
    server.post("/v1/payment_intents/pi_1/capture", None, {"amount_to_capture": "300"}, "")
    shop.take_webhooks()
    server.refund({"payment_intent": "pi_1", "amount": "80"})
    shop.take_webhooks()
    assert (shop.books(), shop.listed()) == ((220, 0), [])
    server.end_refund("re_1", "failed")
    shop.take_webhooks()
    assert shop.books() == (300, 0)


def test_a_charge_of_the_old_recipe_can_be_followed_up(shop, server, ledger):
    shop.intent = INVOICE
    charge = shop.send(None, 300, step="pay", request=CARD | {"amount": 300, "currency": "eur"})
    ledger.record(
        charge.token, "refund", key=server.refund({"payment_intent": "pi_1", "amount": 20}).body["id"], amount=20
    )
    shop.send("add", 100, key="night")
    shop.send("refund", 80, key="return-1")
    shop.take_webhooks()
    assert shop.books() == (300, 0)
    shop.cancel()
    assert (shop.books(), shop.listed()) == ((0, 0), [])


@pytest.mark.parametrize("end", ["succeeded", "failed"])
def test_a_pending_refund_ends_by_its_webhook(shop, server, end):
    shop.send("charge", 300)
    server.refund_status = "pending"
    assert shop.send("refund", 80, key="return-1").pending
    server.end_refund("re_1", end)
    shop.take_webhooks()
    assert shop.books() == (220 if end == "succeeded" else 300, 0)
    server.refund_status = "succeeded"
    assert not shop.send("refund", 80, key="return-1", step="again").pending
    assert (shop.books(), shop.listed()) == ((220, 0), [])


def test_a_cancellation_whose_refund_fails_later_can_be_tried_again(shop, server):
    shop.send("charge", 300)
    shop.cancel()
    server.end_refund("re_1", "failed")
    shop.take_webhooks()
    assert shop.books() == (300, 0) and shop.listed()
    assert shop.cancel("again") == "compensated"
    shop.take_webhooks()
    assert shop.books() == (0, 0)


def test_half_a_cancellation_is_recorded(shop, server):
    shop.send("charge", 300)
    shop.send("add", 100, key="night")
    server.payments[1]["disputed"] = True
    with pytest.raises(il.Kept):
        shop.cancel()
    assert shop.books() == (100, 0) and shop.listed()


def test_one_of_a_cancellations_refunds_fails_later(shop, server):
    shop.send("charge", 300)
    shop.send("add", 100, key="night")
    shop.cancel()
    server.end_refund("re_2", "failed")
    shop.take_webhooks()
    assert shop.books() == (100, 0) and shop.listed()
    shop.cancel("again")
    assert shop.books() == (0, 0)


def test_a_webhook_needs_its_signature_and_ignores_strangers(shop, server):
    for metadata in {}, {"metadata[slot_token]": "A" * 20}:
        name = server._pay(CARD | {"amount": "300"} | metadata).body["id"]
        server.refund({"payment_intent": name})
    shop.take_webhooks()
    with pytest.raises(stripe.SignatureVerificationError):
        shop.cards.webhook(shop.ledger, *signed(server.events[0]), "whsec_other")


def test_a_coroutine_sends_too(shop, task):
    terms = {"purpose": "charge", "amount": 300, "currency": "eur", "request": CARD}

    async def main():
        async with il.AsyncLedger() as ledger, await ledger.begin(task, "pay") as attempt:
            return await attempt.perform(PAYMENT, shop.cards.asend, provider=shop.cards.provider, **terms)

    assert asyncio.run(main()).receipt == {"id": "pi_1"}
    eventually(lambda: shop.books() == (300, 0))


@pytest.mark.parametrize(("currency", "at_stripe"), [("isk", 4_000_000), ("ugx", 4_000_000), ("mga", 400)])
def test_amounts_are_converted_to_stripes_units_and_back(shop, server, currency, at_stripe):
    shop.send("hold", 50_000, currency=currency)
    shop.send("capture", 40_000, releases_rest=True)
    shop.send("refund", 10_000, key="return-1")
    server.refund({"payment_intent": "pi_1", "amount": at_stripe // 4})
    shop.take_webhooks()
    assert (server.payments[0]["amount_received"], server.refunds[0]["amount"]) == (at_stripe, at_stripe // 4)
    assert sum(e.paid for e in shop.ledger.entries(shop.task)) == 20_000


def test_the_events_of_an_observed_charge_are_recorded(shop, server):
    with il.Ledger(observe_only=True) as observer:
        terms = {"purpose": "charge", "amount": 300, "currency": "eur", "request": CARD}
        observer.run(
            shop.task,
            "pay",
            lambda a: a.perform(PAYMENT, shop.cards.send, provider=shop.cards.provider, **terms).token,
        )
        eventually(lambda: shop.ledger.entries(shop.task))
    server.refund({"payment_intent": "pi_1", "amount": 80})
    shop.take_webhooks()
    assert shop.books() == (220, 0)


def test_a_declined_payment_cannot_be_confirmed_later(shop, server):
    with pytest.raises(il.NotPerformed, match="card_declined"):
        shop.send("charge", 300, request={"payment_method": "pm_card_chargeDeclined"})
    assert server.confirm("pi_1").status == 400


def test_a_hold_that_was_captured_by_hand_is_not_released(shop, server):
    shop.send("hold", 500)
    server._capture(server.payments[0], {"amount_to_capture": 300})
    with pytest.raises(il.NotPerformed, match="captured"):
        shop.send("release")
    shop.take_webhooks()
    assert shop.books() == (300, 0)


def test_a_hold_that_is_abandoned_by_hand_ends(shop, server):
    shop.send("hold", 500)
    server.cancel("pi_1", "abandoned")
    shop.take_webhooks()
    assert shop.books() == (0, 0)


def test_an_addition_is_paid_and_has_no_second_fee(shop, server):
    shop.send("hold", 500, request=CARD | {"capture_method": "manual", "application_fee_amount": 45})
    shop.send("capture", 300, releases_rest=True)
    shop.send("add", 100, key="night")
    assert (shop.books(), [p["application_fee_amount"] for p in server.payments]) == ((400, 0), [45, 0])


@pytest.mark.parametrize(
    ("amount", "terms", "error"),
    [
        (None, {"request": CARD | {"amount": 300}}, il.Invalid),
        (300, {"request": CARD | {"metadata": {"note": "x" * 501}}}, il.Invalid),
        (300, {"currency": "euro"}, il.NotPerformed),
        (30_050, {"currency": "mga"}, il.Invalid),
    ],
)
def test_a_mistaken_charge_is_refused_and_holds_up_no_other(shop, amount, terms, error):
    with pytest.raises(error):
        shop.send("charge", amount, patience=10, **terms)
    shop.send("charge", 300, patience=10)
    assert shop.books() == (300, 0)


def test_a_charge_with_no_purpose_is_refused_in_a_currency_that_is_converted(shop):
    shop.intent = INVOICE
    with pytest.raises(il.Invalid, match="needs a purpose"):
        shop.send(None, 40_000, step="pay", request=CARD | {"amount": 4_000_000, "currency": "isk"})


def test_half_a_cancellation_counts_a_lost_dispute(shop, server):
    shop.send("charge", 300)
    shop.send("add", 100, key="night")
    server.lose_dispute("pi_2")
    shop.take_webhooks()
    shop.cancel()
    assert sum(e.paid for e in shop.ledger.entries(shop.task)) == 0


def test_a_lost_dispute_is_recorded(shop, server):
    shop.send("charge", 300)
    server.lose_dispute("pi_1")
    shop.take_webhooks()
    assert [e.paid for e in shop.ledger.entries(shop.task)] == [300, -300]
