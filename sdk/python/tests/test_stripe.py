import subprocess
import time

import pytest
import stripe
from conftest import eventually

from examples.stripe.local_stripe import API_KEY, Answer, LocalStripe
from examples.stripe.payments import Payments
from intentledger import Differs, Kept, NotPerformed, Parked, Unresolved

stripe.enable_telemetry = False


@pytest.fixture
def server():
    with LocalStripe() as server:
        yield server
        server.shutdown()


class Resending(stripe.RequestsClient):
    """Sends again by itself when a reply is lost, as some libraries and proxies do."""

    def request(self, *args, **kwargs):
        try:
            return super().request(*args, **kwargs)
        except stripe.APIConnectionError:
            return super().request(*args, **kwargs)


class Shop:
    def __init__(self, ledger, task, server, timeout=30, transport=stripe.RequestsClient):
        http = transport(timeout=timeout)
        client = stripe.StripeClient(API_KEY, base_addresses={"api": server.url}, http_client=http)
        self.ledger, self.task, self.payments = ledger, task, Payments(client, task, key_life=server.key_life)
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


@pytest.mark.parametrize(
    "faults", [[], ["lost"], ["unsent"], ["429"], ["401"], ["400"], ["lost", "429"], ["500-acted"], ["lost", "unsent"]]
)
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
        ([], {"card": "pm_used"}),
        (["lost"], {"card": "pm_used"}),
        (["unsent"], {"amount": 1}),
        ([], {"amount": 1}),
    ],
)
def test_a_refusal_frees_the_slot(shop, server, faults, options):
    server.faults.extend(faults)
    with pytest.raises(NotPerformed):
        shop.charge(**options)
    assert [shop.charge()] == [{"id": p["id"]} for p in server.payments if p["status"] != "canceled"]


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


def test_a_refund_whose_error_stripe_has_stored_is_asked_for_again(shop, server):
    def fail_once(_):
        del server.refund
        return Answer(500, {"error": {"type": "api_error", "message": "api_error"}})

    shop.charge()
    server.refund = fail_once
    assert shop.refund(patience=60) == "compensated"
    assert [r["amount"] for r in server.refunds] == [500]


def test_a_failed_refund_keeps_the_payment(shop, server):
    server.refund_status = "failed"
    shop.charge()
    with pytest.raises(Kept):
        shop.refund()


@pytest.mark.parametrize("answer", ["429", "401", "400"])
def test_the_answer_to_a_hidden_resend_is_no_decline(ledger, task, server, answer):
    server.faults.extend(["lost", answer])
    shop = Shop(ledger, task, server, transport=Resending).serve()
    assert shop.charge() == shop.charge() == {"id": "pi_1"}
    assert len(server.payments) == 1 and server.answers[:2] == [200, int(answer)]


def test_the_server_refuses_a_confirm_with_no_list_of_methods(server):
    client = stripe.StripeClient(API_KEY, base_addresses={"api": server.url})
    with pytest.raises(stripe.InvalidRequestError):
        client.v1.payment_intents.create({"amount": 500, "currency": "eur", "confirm": True})


@pytest.mark.parametrize("key_life", [86400, 0.01], ids=["by the key", "by a search"])
@pytest.mark.parametrize(("end", "standing"), [("succeeded", "pi_1"), ("requires_payment_method", "pi_2")])
def test_a_payment_that_is_processing_waits_and_then_ends(ledger, task, server, key_life, end, standing):
    server.key_life = key_life
    shop = Shop(ledger, task, server)
    with pytest.raises(Unresolved):
        shop.charge(card="pm_processing", patience=0)
    time.sleep(0.01)
    with pytest.raises(Parked):
        shop.serve().charge(patience=0.3)
    server.payments[0].update(status=end, amount_received=500 if end == "succeeded" else 0)
    assert shop.charge(card="pm_processing" if end == "succeeded" else "pm_card_visa") == {"id": standing}
    assert [p["id"] for p in server.payments if p["status"] != "canceled"] == [standing]


@pytest.mark.parametrize("parts", [[200], [1] * 150, [1] * 150 + [350]], ids=["one", "two pages", "all of it"])
def test_a_refund_returns_what_partial_ones_left(shop, server, parts):
    shop.charge()
    for amount in parts:
        server.refund({"payment_intent": "pi_1", "amount": amount})
    assert shop.refund() == "compensated"
    assert sum(r["amount"] for r in server.refunds) == 500


def test_a_pending_refund_by_hand_that_fails_is_made_up_for(shop, server):
    shop.charge()
    server.refund_status = "pending"
    server.refund({"payment_intent": "pi_1"})
    server.refund_status = "succeeded"
    with pytest.raises(Unresolved):
        shop.refund(patience=0.3)
    server.refunds[0]["status"] = "failed"
    assert shop.charge(600) == {"id": "pi_2"}
    assert [(r["status"], r["amount"]) for r in server.refunds] == [("failed", 500), ("succeeded", 500)]


def test_our_own_pending_refund_that_fails_keeps_the_payment(shop, server):
    server.refund_status = "pending"
    shop.charge()
    with pytest.raises(Unresolved):
        shop.refund(patience=0.2)
    eventually(lambda: server.refunds)
    server.refunds[0]["status"] = "failed"
    with pytest.raises(Kept):
        shop.refund()
    assert len(server.refunds) == 1


def test_a_disputed_payment_is_kept(shop, server):
    shop.charge()
    server.payments[0]["disputed"] = True
    with pytest.raises(Kept):
        shop.refund()


def test_a_cancel_returns_what_a_refund_left(shop, server, ledger, task):
    receipt = shop.charge()
    (paid,) = ledger.standing(task).effects

    def give_back(_):
        return {"id": server.refund({"payment_intent": receipt["id"], "amount": 400}).body["id"]}

    with ledger.begin(task, "return") as attempt:
        rest = attempt.perform(paid.intent, give_back, provider=task, purpose="refund", key="return-1", amount=400)
        assert attempt.cancel(rest.token).state == "compensated"
    assert [r["amount"] for r in server.refunds] == [400, 100]


def test_a_cancel_returns_a_payment_that_was_imported_with_no_amount(shop, server, ledger, task, binary):
    old = server._pay({"payment_method": "pm_card_visa", "amount": 300, "metadata[slot_token]": ""}).body
    row = ["--task", task, "--kind", "payment", "--provider", task, "--receipt", old["id"]]
    subprocess.run([binary, "import", *row], check=True)
    with ledger.begin(task, "cancel") as attempt:
        assert attempt.cancel(ledger.standing(task).effects[0].token).state == "compensated"
    assert [r["amount"] for r in server.refunds] == [300]
