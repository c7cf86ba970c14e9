"""Effects that are not sales: mails with no check, mere order, and the refund of a sale from outside."""

import asyncio
import threading
import time

import pytest

import intentledger as il
from intentledger._core.cluster import Cluster

SALE = il.Intent("payment")


def mailer(provider, sent, **options):
    @il.protect(provider=provider, intent=lambda who: il.Intent("mail", who), name="mail", **options)
    def mail(grant, who):
        sent.append(who)
        if who == "unclear":
            raise TimeoutError
        return "sent"

    return mail


def test_an_unclear_mail_is_assumed_and_holds_nothing_up(ledger, task):
    ledger.set_provider(provider := il.Provider(task, nothing_to_undo=True, if_unknown="assume_done"))
    mail = mailer(provider, sent := [])
    assert ledger.run(task, "notify", lambda _: [mail("unclear"), mail("bob")]) == [None, "sent"]
    unclear, clear = ledger.standing(task).effects
    assert (sent, unclear.assumed, bool(unclear.assumed_by), clear.assumed) == (["unclear", "bob"], True, True, False)
    assert ledger.get_task(task).open == []


def test_with_no_order_the_caller_hears_at_once_that_a_person_must_decide(ledger, task):
    ledger.set_provider(provider := il.Provider(task))
    began = time.monotonic()
    ledger.serve(provider)
    with pytest.raises(il.Parked, match="has no check"):
        ledger.run(task, "notify", lambda _: mailer(provider, [])("unclear"), patience=600)
    assert time.monotonic() - began < 60


def test_an_order_is_refused_beside_a_check_or_a_cancel():
    il.Provider("mail", if_unknown="assume_done", check=il.checks.opaque)
    for settings in dict(if_unknown="assume_done", check=print), dict(if_unknown="again"), dict(if_left_out="keep"):
        with pytest.raises(il.Invalid):
            il.Provider("mail", **settings)


def test_a_retry_may_leave_a_mail_out_and_is_listed_if_it_sends_another(ledger, task):
    ledger.set_provider(provider := il.Provider(task, nothing_to_undo=True, if_left_out="keep"))
    mail = mailer(provider, sent := [])
    with ledger.begin(task, "notify"):
        mail("ann")
    ledger.run(task, "notify", lambda _: mail("anne"))
    assert (sent, [claim.loose_ends for claim in ledger.get_task(task).open]) == (["ann", "anne"], [["left_out"]])


def test_a_mail_comes_after_the_refund_of_an_outside_sale(ledger, task):
    ledger.set_provider(provider := il.Provider(task))
    mail = mailer(provider, sent := [], after=[il.Keyed(SALE, "case-1")])

    def sale(order):
        return il.OutsideSale(order, 100)

    @il.protect(
        provider=provider, intent=SALE, purpose="refund", key="case-1", currency="usd", amount=30, outside_sale=sale
    )
    def refund(grant, order):
        return f"{grant.amount} of {grant.sale_receipt}"

    def work(_):
        with pytest.raises(il.NeedsUnmet):
            mail("ann")
        return [refund("ch_1"), mail("ann")]

    assert ledger.run(task, "support", work) == ["30 of ch_1", "sent"]
    assert (sent, ledger.standing(task).totals["payment"], ledger.get_task(task).open) == (["ann"], 70, [])


class ModelRetry(Exception):
    """Pydantic AI's, which the SDK knows by its name."""


async def unawaited():
    pass


def raising(error):
    def tool():
        raise error

    return tool


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize(
    "rest", [raising(ModelRetry()), raising(KeyError("to")), raising(il.Invalid("bad")), unawaited, lambda: (yield)]
)
def test_an_error_that_shows_no_send_is_left_to_a_person_and_never_sent_again(ledger, task, rest):
    ledger.set_provider(provider := il.Provider(task, if_unknown="assume_done"))
    sent = []

    @il.protect(provider=provider, intent=il.Intent("mail"), name="mail")
    def mail(grant):
        sent.append(grant.token)
        return rest()

    for expected in (il.Parked, ModelRetry), il.Parked:
        with pytest.raises(expected):
            ledger.run(task, "notify", lambda _: mail(), patience=600)
    assert [(claim.token, claim.state) for claim in ledger.get_task(task).open] == [(*sent, "in_doubt")]


def test_a_call_that_is_assumed_is_logged_with_its_error(ledger, task, caplog):
    ledger.set_provider(provider := il.Provider(task, if_unknown="assume_done"))
    ledger.run(task, "notify", lambda _: mailer(provider, [])("unclear"))
    assert "assumed done" in caplog.text and "TimeoutError" in caplog.text


def test_a_timeout_that_is_no_exception_is_assumed(ledger, task):
    class Timeout(BaseException):
        """gevent's."""

    def sending(_grant):
        raise Timeout

    ledger.set_provider(provider := il.Provider(task, if_unknown="assume_done"))
    step, terms = ledger.step(task, "notify"), dict(provider=provider, request="hello")
    with pytest.raises(Timeout):
        step.perform(il.Intent("mail"), sending, **terms)
    assert step.perform(il.Intent("mail"), sending, **terms) is None


def test_a_mail_whose_receipt_cannot_be_stored_has_been_sent(ledger, task):
    ledger.set_provider(provider := il.Provider(task, if_unknown="assume_done"))
    step = ledger.step(task, "notify")
    assert step.perform(il.Intent("mail"), lambda _: object(), provider=provider, request="hello") is None


@pytest.fixture
def away(monkeypatch):
    """While it is set, the ledger does not answer."""
    away, do = threading.Event(), Cluster.do

    async def unless_away(cluster, *args, **options):
        if away.is_set():
            await asyncio.sleep(0.01)
            raise il.Unavailable("no answer")
        return await do(cluster, *args, **options)

    monkeypatch.setattr(Cluster, "do", unless_away)
    return away


def test_a_decline_is_sent_until_it_is_heard(ledger, task, away):
    def declining(_grant):
        away.set()
        raise il.Declined

    ledger.set_provider(provider := il.Provider(task, if_unknown="assume_done"))
    step, terms = ledger.step(task, "notify", takeover=True), dict(provider=provider, request="hello")
    with pytest.raises(il.Unavailable):
        step.perform(il.Intent("mail"), declining, **terms)
    away.clear()
    assert step.perform(il.Intent("mail"), lambda _: "sent", **terms) == "sent"


def test_a_commit_is_sent_until_it_is_heard(ledger, task, away):
    ledger.set_provider(provider := il.Provider(task))
    step, terms = ledger.step(task, "notify", takeover=True, patience=5), dict(provider=provider, request="hello")
    terms["amount"] = 300
    with pytest.raises(il.Unavailable):
        step.perform(il.Intent("mail"), lambda _: away.set() or "the first", **terms)
    away.clear()
    assert step.perform(il.Intent("mail"), lambda _: "the second", **terms) == "the first"
    assert [effect.amount for effect in ledger.effects(task)] == [300]
