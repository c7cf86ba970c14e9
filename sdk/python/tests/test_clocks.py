"""A worker's clock is 30 hours off, at a provider that forgets its keys on time."""

import time

import pytest
from conftest import eventually

import intentledger as il

HOURS_30, KEY_LIFE = 30 * 60 * 60, 2


class Forgetful:
    def __init__(self, name, key_life):
        self.key_life, self.keys, self.charges, self.repeats = key_life, {}, 0, 0
        check = il.checks.idempotent(self.repeat, key_life=key_life, search=lambda c: "found")
        self.provider = il.Provider(name, check=check)

    def charge(self, token):
        if token not in self.keys or time.monotonic() - self.keys[token] > self.key_life:
            self.keys[token] = time.monotonic()
            self.charges += 1
        return "charged"

    def repeat(self, claim):
        self.repeats += 1
        return self.charge(claim.token)


@pytest.fixture
def set_clock(monkeypatch):
    true_time = time.time
    return lambda offset: monkeypatch.setattr(time, "time", lambda: true_time() + offset)


def lose_a_reply(ledger, task, bank):
    ledger.set_provider(bank.provider)
    with ledger.begin(task, "pay", patience=0) as attempt, pytest.raises(il.Unresolved):
        attempt.perform(
            il.Intent("payment"),
            lambda g: bank.charge(g.token) / 0,
            provider=bank.provider,
            request="the bill",
            purpose="charge",
            currency="usd",
        )


def receipt(ledger, task):
    with ledger.begin(task, "pay") as attempt:
        return attempt.inherited()[0].receipt


@pytest.mark.parametrize(
    ("claiming", "checking"),
    [(0, 0), (1, 0), (-1, 0), (0, 1), (0, -1), (1, 1), (-1, -1), (0, -KEY_LIFE / HOURS_30)],
)
def test_a_forgotten_key_is_never_repeated(ledger, task, set_clock, claiming, checking):
    """In the last case the checker is behind by just enough to take the claim for new."""
    bank = Forgetful(task, KEY_LIFE)
    set_clock(claiming * HOURS_30)
    lose_a_reply(ledger, task, bank)
    time.sleep(KEY_LIFE + 0.1)
    set_clock(checking * HOURS_30)
    ledger.serve(bank.provider)
    assert (receipt(ledger, task), bank.charges, bank.repeats) == ("found", 1, 0)


@pytest.mark.parametrize(("claiming", "answer"), [(0, "charged"), (-1, "found")])
def test_a_young_key_is_repeated_unless_the_claiming_worker_makes_it_old(ledger, task, set_clock, claiming, answer):
    bank = Forgetful(task, 86400)
    set_clock(claiming * HOURS_30)
    lose_a_reply(ledger, task, bank)
    set_clock(0)
    ledger.serve(bank.provider)
    assert (receipt(ledger, task), bank.charges) == (answer, 1)


def test_a_claim_that_was_once_seen_in_the_future_is_only_searched_for(ledger, task, set_clock):
    bank = Forgetful(task, 86400)
    lose_a_reply(ledger, task, bank)
    set_clock(-HOURS_30)
    worker = ledger.serve(il.Provider(task, check=il.checks.idempotent(bank.repeat, key_life=86400)))
    eventually(lambda: ledger.get_task(task).open[0].search_only)
    worker.close()
    set_clock(0)
    ledger.serve(bank.provider)
    assert (receipt(ledger, task), bank.repeats) == ("found", 0)
