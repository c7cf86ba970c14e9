"""A step that goes well leaves nothing for the garbage collector, whose pauses hold up the renewals too."""

import asyncio
import gc

import pytest
from conftest import eventually

import intentledger as il
from intentledger._core.attempt import AttemptState


@pytest.fixture
def no_collector():
    gc.collect()
    gc.disable()
    yield
    gc.enable()


def test_a_finished_attempt_is_freed_without_the_collector(ledger, task, bank, no_collector):
    protect = il.protect(provider=bank.provider, intent=lambda card: il.Intent("fee", card), name="charge")

    @protect
    def charge(grant, card):
        return bank.charge(grant.token, 300)

    @protect
    async def acharge(grant, card):
        return bank.charge(await grant.read_token(), 300)

    async def main():
        async with il.AsyncLedger() as client:
            await client.step(task, "third").call(acharge, "third")
            await client.run(task, "fourth", lambda _: acharge("fourth"))

    ledger.step(task, "first").call(charge, "first")
    ledger.run(task, "second", lambda _: charge("second"))
    asyncio.run(main())
    eventually(lambda: not [a for a in gc.get_objects() if type(a) is AttemptState and a.step.task == task])
