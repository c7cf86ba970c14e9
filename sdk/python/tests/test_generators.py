"""Which attempt is current. A generator shares its reader's context, unless it is isolated."""

import asyncio
import contextlib
import contextvars
import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import eventually

import intentledger as il


def current():
    return il.Attempt.current().task


@il.isolated
def job(ledger, task):
    with ledger.begin(task, "pay"):
        yield current()
        yield current()


@il.isolated
async def ajob(ledger, task, ask):
    async with await ledger.begin(task, "pay"):
        yield current()
        yield await ask()


async def in_this_task():
    return current()


async def in_another_task():
    return await asyncio.create_task(in_this_task())


def test_jobs_that_take_turns_charge_in_their_own_tasks(ledger, task, bank):
    @il.protect(
        provider=bank.provider, intent=il.Intent("payment"), amount=100, name="charge", purpose="charge", currency="usd"
    )
    def charge(grant):
        return bank.charge(grant.token, 100)

    @il.isolated
    def pay(order):
        with ledger.begin(order, "pay") as attempt:
            yield "paying"
            yield attempt.finish(charge())

    orders = [f"{task}-1", f"{task}-2"]
    list(itertools.zip_longest(*map(pay, orders)))
    assert [ledger.standing(order).totals for order in orders] == [{"payment": 100}] * 2
    assert bank.total() == 200
    with pytest.raises(il.LedgerError, match="no attempt is current"):
        current()


def test_a_job_and_its_consumer_each_keep_their_attempt(ledger, task):
    early, late = job(ledger, f"{task}-early"), job(ledger, f"{task}-late")
    next(early)
    with ledger.begin(task, "consume"):
        assert (next(early), current()) == (f"{task}-early", task)
        assert (next(late), current()) == (f"{task}-late", task)
        early.close()
        late.close()
        assert current() == task


def test_a_job_that_is_advanced_in_other_contexts_keeps_its_attempt_and_releases_it(ledger, task):
    running = job(ledger, task)
    assert [contextvars.Context().run(next, running, None) for _ in range(3)] == [task, task, None]
    ledger.begin(task, "pay", patience=0).release()


def test_a_context_manager_lends_its_attempt_to_its_user(ledger, task):
    @contextlib.contextmanager
    def step(name):
        with ledger.begin(name, "pay"):
            yield

    @il.isolated
    def wrapped(name):
        with step(name):
            yield
            yield current()

    with step(task), contextlib.ExitStack() as stack:
        stack.enter_context(step(f"{task}-inner"))
        assert contextvars.copy_context().run(current) == asyncio.run(in_another_task()) == f"{task}-inner"
    assert list(itertools.zip_longest(wrapped(f"{task}-1"), wrapped(f"{task}-2")))[1] == (f"{task}-1", f"{task}-2")


def test_async_jobs_that_take_turns_keep_their_attempts(task):
    async def main():
        async with il.AsyncLedger() as ledger:
            jobs = [ajob(ledger, f"{task}-{i}", in_this_task) for i in (1, 2)]
            return [await anext(running, None) for running in jobs * 3]

    assert asyncio.run(main()) == [f"{task}-1", f"{task}-2"] * 2 + [None] * 2


def test_the_tasks_of_jobs_that_take_turns_keep_their_attempts(task):
    async def main():
        async with il.AsyncLedger() as ledger, await ledger.begin(task, "watch"):
            jobs = [ajob(ledger, f"{task}-{i}", in_another_task) for i in (1, 2)]
            return [await asyncio.wait_for(anext(running, None), 30) for running in jobs * 3], current()

    assert asyncio.run(main()) == ([f"{task}-1", f"{task}-2"] * 2 + [None] * 2, task)


def test_a_job_that_runs_an_event_loop_does_not_claim_the_steps_in_it(ledger, task):
    async def inner():
        async with il.AsyncLedger() as client:
            return await client.run(f"{task}-inner", "pay", lambda _: in_another_task())

    @il.isolated
    def outer():
        with ledger.begin(task, "pay"):
            yield asyncio.run(inner())

    assert list(outer()) == [f"{task}-inner"]


def test_a_context_manager_that_delegates_lends_its_attempt_too(ledger, task):
    @contextlib.contextmanager
    def step(name):
        yield from begun(name)

    def begun(name):
        with ledger.begin(name, "pay"):
            yield

    with ledger.begin(task, "collect"):
        with step(f"{task}-order"):
            assert current() == f"{task}-order"
        assert current() == task


def test_a_block_that_a_job_enters_through_a_helper_is_the_current_one(ledger, task):
    def enter(stack):
        stack.enter_context(ledger.begin(f"{task}-inner", "pay"))

    @il.isolated
    def nested():
        with ledger.begin(task, "pay"):
            with contextlib.ExitStack() as stack:
                enter(stack)
                yield current()
            yield current()

    assert list(nested()) == [f"{task}-inner", task]


def test_a_job_that_yields_only_outside_its_block_may_start_tasks(task):
    async def streamed(ledger):
        async with await ledger.begin(f"{task}-order", "pay"):
            seen = await in_another_task()
        yield seen

    async def collect():
        async with il.AsyncLedger() as ledger, await ledger.begin(task, "collect"):
            return [seen async for seen in streamed(ledger)]

    assert asyncio.run(collect()) == [f"{task}-order"]


def in_another_thread():
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(contextvars.copy_context().run, current).result()


def test_the_thread_of_a_job_that_is_resumed_in_another_context_keeps_its_attempt(ledger, task):
    @il.isolated
    def threaded():
        with ledger.begin(f"{task}-order", "pay"):
            yield
            yield in_another_thread()

    running = threaded()
    contextvars.Context().run(next, running)
    with ledger.begin(task, "watch"):
        assert (next(running), in_another_thread()) == (f"{task}-order", task)
    running.close()


def test_a_step_that_a_job_begins_may_start_tasks_while_the_job_goes_on(task):
    async def step(ledger, begun, resumed):
        async with await ledger.begin(f"{task}-inner", "pay"):
            begun.set()
            await resumed.wait()
            return await in_another_task()

    @il.isolated
    async def streamed(ledger):
        begun, resumed = asyncio.Event(), asyncio.Event()
        async with await ledger.begin(task, "pay"):
            inner = asyncio.create_task(step(ledger, begun, resumed))
            yield await begun.wait()
            resumed.set()
            yield await inner

    async def main():
        async with il.AsyncLedger() as ledger:
            return [seen async for seen in streamed(ledger)]

    assert asyncio.run(main()) == [True, f"{task}-inner"]


@pytest.mark.parametrize("reader", [lambda step: step, asyncio.ensure_future], ids=["same task", "another task"])
def test_the_end_of_a_jobs_attempt_interrupts_the_job_and_not_its_reader(ledger, task, reader):
    @il.isolated
    async def streamed(client):
        async with await client.begin(task, "pay", lease=1) as attempt:
            yield attempt
            await asyncio.Event().wait()

    async def main():
        async with il.AsyncLedger() as client:
            running = streamed(client)
            attempt = await anext(running)
            with ledger.begin(task, "pay", takeover=True):
                await asyncio.to_thread(eventually, lambda: attempt._state.ended)
            await client.get_task(task)
            with pytest.raises(il.Fenced):
                await reader(anext(running))
            assert not asyncio.current_task().cancelling()

    asyncio.run(main())


def enter_step(stack, ledger, task):
    stack.enter_context(ledger.begin(task, "pay"))


class Step(contextlib.ExitStack):
    def __init__(self, *names):
        super().__init__()
        self.names = names

    def __enter__(self):
        enter_step(self, *self.names)


@contextlib.contextmanager
def lent_step(ledger, task):
    with ledger.begin(task, "pay"):
        yield


def directly(ledger, task):
    with ledger.begin(task, "pay"):
        yield current()


def managed(ledger, task):
    with Step(ledger, task):
        yield current()


def lent(ledger, task):
    with lent_step(ledger, task):
        yield current()


def stacked(ledger, task):
    with contextlib.ExitStack() as stack:
        enter_step(stack, ledger, task)
        yield current()


@pytest.mark.parametrize("generator", [directly, managed, lent, stacked])
def test_a_job_that_yields_in_its_block_is_refused_until_it_is_isolated(ledger, task, generator):
    with pytest.raises(il.Invalid, match="isolated"):
        next(generator(ledger, task))
    ledger.begin(task, "pay", patience=0).release()
    jobs = [il.isolated(generator)(ledger, f"{task}-{i}") for i in (1, 2)]
    assert list(itertools.zip_longest(*jobs)) == [(f"{task}-1", f"{task}-2")]


def test_an_async_job_that_yields_in_its_block_is_refused_and_released(ledger, task):
    async def main():
        async with il.AsyncLedger() as client:
            with pytest.raises(il.Invalid, match="isolated"):
                await anext(ajob.__wrapped__(client, task, in_this_task))

    asyncio.run(main())
    ledger.begin(task, "pay", patience=0).release()


def test_an_async_job_that_its_reader_closes_is_released(ledger, task):
    async def main():
        async with il.AsyncLedger() as client, contextlib.aclosing(ajob(client, task, in_this_task)) as running:
            await anext(running)

    asyncio.run(main())
    ledger.begin(task, "pay", patience=0).release()


@pytest.mark.parametrize("protected", [True, False])
def test_a_tool_that_is_called_in_an_earlier_steps_context_keeps_the_next_from_finishing(ledger, task, bank, protected):
    def send(grant):
        return bank.charge(grant.token, -80)

    def by_hand():
        return (
            il.Attempt.current().perform(il.Intent("refund"), send, provider=bank.provider, request="a refund").receipt
        )

    refund = (
        il.protect(provider=bank.provider, intent=il.Intent("refund"), name="refund")(send) if protected else by_hand
    )

    def apologize(_):
        with pytest.raises(il.Ended, match="whose attempt is over"):
            kept[0].run(refund)
        return "sorry"

    kept = []
    ledger.run(task, "greet", lambda _: kept.append(contextvars.copy_context()))
    with pytest.raises(il.Unmet):
        ledger.run(task, "return", apologize)
    assert ledger.run(task, "return", lambda _: refund()) == "charged"


def test_a_step_that_a_job_runs_to_its_end_may_start_threads(ledger, task):
    def run():
        with contextlib.ExitStack() as stack:
            enter_step(stack, ledger, f"{task}-stacked")
            return in_another_thread()

    def running():
        yield run()
        yield ledger.run(f"{task}-run", "pay", lambda _: in_another_thread())

    with ledger.begin(task, "collect"):
        assert list(running()) == [f"{task}-stacked", f"{task}-run"]
