"""A loop over subjects, a step that rolls back, and the key of a cancellation."""

from contextlib import suppress

import pytest

import intentledger as il
from intentledger.testing import FakeProvider


@pytest.fixture
def shop(ledger, task):
    shop = FakeProvider(f"shop-of-{task}")
    ledger.set_provider(shop.provider)
    ledger.serve(shop.provider)
    return shop


def payouts(shop, payees, frozen, **options):
    @il.protect(provider=shop.provider, intent=lambda payee: il.Intent("payout", payee), name="pay", **options)
    def pay(grant, payee):
        if payee in frozen:
            raise il.Declined("the account is frozen")
        return shop.act(grant.token, payee)

    def work(_):
        for payee in payees:
            with suppress(il.NotPerformed):
                pay(payee)

    return work


@pytest.mark.parametrize("if_differs", ["refuse", "keep"])
def test_a_loops_retry_makes_the_item_that_was_declined(ledger, task, shop, if_differs):
    payees, frozen = ["ann", "bob", "cy", "di"], {"bob"}
    work = payouts(shop, payees, frozen, in_loop=True, if_differs=if_differs)
    for _ in range(2):
        with pytest.raises(il.Unmet):
            ledger.run(task, "pay", work)
    frozen.clear()
    ledger.run(task, "pay", work)
    assert (sorted(shop.standing()), ledger.get_task(task).open) == (payees, [])


@pytest.mark.parametrize("if_differs", ["refuse", "keep"])
def test_a_loop_that_is_not_stated_loses_no_item_silently(ledger, task, shop, if_differs):
    frozen = {"bob"}
    work = payouts(shop, ["ann", "bob", "cy", "di"], frozen, if_differs=if_differs)
    with pytest.raises(il.Unmet):
        ledger.run(task, "pay", work)
    frozen.clear()
    with pytest.raises(il.Drift, match="in_loop"):
        ledger.run(task, "pay", work)


@pytest.mark.timeout(300)
def test_a_loop_of_3000_items_with_300_declines_finishes(ledger, task, shop):
    payees = [f"payee-{n:04}" for n in range(3000)]
    frozen = set(payees[::10])
    work = payouts(shop, payees, frozen, in_loop=True)
    with pytest.raises(il.Unmet):
        ledger.run(task, "pay", work)
    frozen.clear()
    ledger.run(task, "pay", work)
    assert sorted(shop.standing()) == payees


@pytest.mark.parametrize("undo", ["cancel", "release"])
def test_the_retry_of_a_step_that_rolled_back_starts_afresh(client, task, shop, undo):
    card = {"provider": shop.provider, "currency": "usd"}

    def hold(attempt):
        return attempt.perform(il.Intent("payment"), shop.pay, purpose="hold", amount=500, request="visa", **card)

    def full(_):
        raise il.Declined("full")

    first = client.begin(task, "book")
    undone = hold(first)
    with pytest.raises(il.NotPerformed):
        first.perform(il.Intent("lodging"), full, provider=shop.provider, request="Harbour")
    if undo == "cancel":
        first.cancel(undone.token, rollback=True)
    else:
        first.perform(il.Intent("payment"), shop.pay, purpose="release", rollback=True, **card)
    first.release()
    assert shop.held() == 0

    retry = client.begin(task, "book")
    assert hold(retry).token != undone.token
    retry.perform(
        il.Intent("lodging"), lambda g: shop.act(g.token, "a room"), provider=shop.provider, request="Harbour"
    )
    retry.finish()
    assert shop.held() == 500


def test_a_cancels_key_is_the_same_in_a_repeat_and_new_after_a_failure(ledger, task):
    keys = []

    def cancel(claim):
        keys.append(claim.cancel_key)
        return il.Finding("unknown" if len(keys) == 1 else "cancelled")

    ledger.set_provider(bank := il.Provider(task, cancel=cancel))
    ledger.serve(bank)
    terms = {"provider": bank, "purpose": "charge", "currency": "usd", "amount": 300, "request": "visa"}
    token = ledger.step(task, "pay").perform(il.Intent("payment"), lambda grant: grant.token, **terms)
    ledger.run(task, "cancel", lambda attempt: attempt.cancel(token).state)
    ledger.report(token, "undo_failed")
    ledger.run(task, "cancel again", lambda attempt: attempt.cancel(token).state)
    assert keys == [f"{token}-cancel-0", f"{token}-cancel-0", f"{token}-cancel-1"]
