"""What is unclear is refused."""

import subprocess
from contextlib import nullcontext

import pytest
from conftest import eventually

import intentledger as il

ROOM, CAR, PAYMENT = il.Intent("lodging"), il.Intent("car"), il.Intent("payment")


@pytest.mark.parametrize("answer", [False, 0, 1, "", "no", "yes", {"approved": False}, []])
def test_only_true_approves(ledger, task, bank, answer):
    def pay_if(said):
        tool = il.protect(
            provider=bank.provider, intent=PAYMENT, before=lambda: said, name="charge", purpose="charge", currency="usd"
        )
        return ledger.run(task, "pay", lambda _: tool(lambda grant: bank.charge(grant.token, 300))())

    with pytest.raises(il.NotPerformed, match="not approved"):
        pay_if(answer)
    assert bank.total() == 0
    assert pay_if(True) == "charged"


def serve(ledger, task, **functions):
    provider = il.Provider(task, **functions)
    ledger.set_provider(provider)
    ledger.serve(provider)
    return provider


@pytest.mark.parametrize(
    ("cancel", "counts"),
    [
        (lambda claim: il.Finding("cancelled"), False),
        (lambda claim: claim.amended and il.Finding("cancelled"), True),
        (lambda claim: il.Finding("cancelled", covers_amendments=True), True),
    ],
)
def test_a_cancel_of_an_amended_charge_counts_only_if_it_knew_of_every_part(ledger, task, cancel, counts):
    bank = serve(ledger, task, cancel=cancel)
    with ledger.begin(task, "pay") as attempt:
        attempt.perform(
            PAYMENT, lambda _: "paid", provider=bank, amount=300, request="the bill", purpose="charge", currency="usd"
        )
        rest = attempt.perform(PAYMENT, lambda _: "less", provider=bank, amount=80, purpose="refund", key="less")
        with nullcontext() if counts else pytest.raises(il.Kept):
            attempt.cancel(rest.token)
    assert ledger.standing(task).totals == ({} if counts else {"payment": 220})


@pytest.mark.parametrize(
    "bare", ["on request", "on request, seen at 09:14", il.Finding("exists", "on request")], ids=repr
)
def test_only_a_verdict_makes_a_pending_effect_final(ledger, task, bare, caplog):
    answers, seen = [bare], []
    check = il.checks.lookup(lambda _: seen.append(1) or answers[-1])
    hotel = serve(ledger, task, check=check, pending_check=0.05)
    ledger.begin(task, "hotel").perform(ROOM, lambda _: il.Pending("on request"), provider=hotel, request="a room")
    eventually(lambda: len(seen) >= 2 or not ledger.standing(task).effects[0].pending)
    assert [(room.pending, room.receipt) for room in ledger.standing(task).effects] == [(True, "on request")]
    assert 'Finding("confirmed", receipt)' in caplog.text
    answers.append(il.Finding("confirmed", "room 7"))
    eventually(lambda: [(room.pending, room.receipt) for room in ledger.standing(task).effects] == [(False, "room 7")])


@pytest.mark.parametrize(("stored", "text"), [(482913, "482913"), (True, "true"), (None, ""), ("007", "007")])
def test_a_tool_that_returns_text_gets_a_settled_receipt_as_text(ledger, task, stored, text):
    tokens = []

    @il.protect(provider=serve(ledger, task), intent=ROOM, name="book")
    def book(grant) -> str:
        tokens.append(grant.token)
        raise TimeoutError

    with pytest.raises(il.Unresolved):
        ledger.run(task, "hotel", lambda _: book(), patience=0)
    ledger.settle(task, tokens[0], il.Finding("exists", stored), "the hotel's mail")
    assert ledger.run(task, "hotel", lambda _: book()) == text


def test_a_person_can_accept_a_loss_but_cannot_keep_what_was_cancelled(ledger, task, hotel):
    with ledger.begin(task, "trip") as attempt:
        lost, cancelled = (
            attempt.perform(it, hotel.book, provider=hotel.provider, request="a room").token for it in (ROOM, CAR)
        )
        attempt.finish(attempt.cancel(cancelled).state)
    ledger.report(lost, "ended")
    assert [c.loose_ends for c in ledger.get_task(task).open] == [["lost"]]
    ledger.settle(task, lost, il.Finding("kept"), "the traveller stays with friends")
    assert ledger.get_task(task).open == []
    with pytest.raises(il.Conflict):
        ledger.settle(task, cancelled, il.Finding("kept"), "a mistake")


@pytest.mark.parametrize("check", [None, il.checks.opaque])
def test_a_claim_that_no_check_can_settle_says_so(ledger, task, binary, check):
    def send(_):
        raise ConnectionRefusedError

    mail = serve(ledger, task, check=check)
    with ledger.begin(task, "notify", patience=0) as attempt, pytest.raises(il.Unresolved):
        attempt.perform(il.Intent("email"), send, provider=mail, request="on it")
    eventually(lambda: "Only a person" in subprocess.check_output([binary, "claims", "--provider", task], text=True))
