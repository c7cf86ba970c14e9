import time

import pytest
import stripe
from conftest import eventually

from examples.stripe.local_stripe import API_KEY, LocalStripe
from examples.stripe.payments import Payments
from intentledger import Differs, Kept, NotPerformed, Parked, Unresolved

stripe.enable_telemetry = False


@pytest.fixture
def server():
    with LocalStripe() as server:
        yield server
        server.shutdown()


class Shop:
    def __init__(self, ledger, task, server, timeout=30):
        http = stripe.RequestsClient(timeout=timeout)
        client = stripe.StripeClient(API_KEY, base_addresses={"api": server.url}, http_client=http)
        self.ledger, self.task, self.payments = ledger, task, Payments(client, task, server.key_life)
        ledger.set_provider(self.payments.provider)

    def serve(self):
        self.ledger.serve(self.payments.provider)
        return self

    def charge(self, amount=500, card="pm_card_visa", **options):
        with self.ledger.begin(self.task, "pay", **options) as attempt:
            return self.payments.charge(attempt, "invoice-1", amount, "eur", card)

    def refund(self, **options):
        with self.ledger.begin(self.task, "pay", **options) as attempt:
            return attempt.cancel(attempt.inherited()[0].token).state


@pytest.fixture
def shop(ledger, task, server):
    return Shop(ledger, task, server).serve()


@pytest.mark.parametrize("faults", [[], ["lost"], ["unsent"], ["lost", "429"], ["500-acted"], ["lost", "unsent"]])
def test_one_payment_whatever_goes_wrong(shop, server, faults):
    server.faults.extend(faults)
    assert shop.charge() == shop.charge() == {"id": "pi_1"}
    with pytest.raises(Differs):
        shop.charge(600)
    assert len(server.payments) == 1 and not server.faults


def test_a_concurrent_duplicate_is_no_decline(ledger, task, server):
    server.faults.append("slow")
    assert Shop(ledger, task, server, timeout=0.5).serve().charge() == {"id": "pi_1"}
    assert len(server.payments) == 1


@pytest.mark.parametrize(
    ("faults", "options"),
    [
        ([], {"card": "pm_card_chargeDeclined"}),
        (["lost"], {"card": "pm_card_chargeDeclined"}),
        (["429"], {}),
        ([], {"amount": 1}),
    ],
)
def test_a_refusal_frees_the_slot(shop, server, faults, options):
    server.faults.extend(faults)
    with pytest.raises(NotPerformed):
        shop.charge(**options)
    assert shop.charge() == {"id": "pi_1"}


def test_a_stored_500_stays_in_doubt(shop, server):
    server.faults.append("500")
    with pytest.raises(Parked):
        shop.charge(patience=0.2)
    eventually(lambda: len(server.answers) >= 3)
    with pytest.raises(Parked):
        shop.charge(patience=0.2)
    assert set(server.answers) == {500} and server.payments == []


def test_an_expired_key_is_searched_for_and_never_repeated(ledger, task, server):
    server.key_life, server.search_lag = 0.5, 1000
    server.faults.append("lost")
    shop = Shop(ledger, task, server)
    with pytest.raises(Unresolved):
        shop.charge(patience=0)
    time.sleep(server.key_life)
    with pytest.raises(Parked):
        shop.serve().charge(patience=1)
    server.search_lag = 0
    assert shop.charge() == {"id": "pi_1"}
    assert server.answers == [200]


def test_a_pending_refund_frees_nothing_until_it_succeeds(shop, server):
    server.refund_status = "pending"
    shop.charge()
    with pytest.raises(Unresolved):
        shop.refund(patience=0.2)
    eventually(lambda: server.refunds)
    with pytest.raises(Unresolved):
        shop.charge(600, patience=0.5)
    server.refunds[0]["status"] = "succeeded"
    assert shop.charge(600) == {"id": "pi_2"}
    assert len(server.refunds) == 1


def test_a_failed_refund_keeps_the_payment(shop, server):
    server.refund_status = "failed"
    shop.charge()
    with pytest.raises(Kept):
        shop.refund()
