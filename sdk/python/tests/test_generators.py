"""A generator shares its caller's context, also while it is inside the `with` block of an attempt."""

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


def job(ledger, task):
    with ledger.begin(task, "pay"):
        yield current()
        yield current()


async def ajob(ledger, task, ask):
    async with await ledger.begin(task, "pay"):
        yield current()
        yield await ask()


async def in_this_task():
    return current()


async def in_another_task():
    return await asyncio.create_task(in_this_task())


def test_jobs_that_take_turns_charge_in_their_own_tasks(ledger, task, bank):
    @il.protect(provider=bank.provider, intent=il.Intent("payment"), amount=100)
    def charge(grant):
        return bank.charge(grant.token, 100)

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


def test_a_task_that_either_of_two_jobs_could_have_started_is_refused(task):
    async def main():
        async with il.AsyncLedger() as ledger:
            first, second = (ajob(ledger, f"{task}-{i}", in_another_task) for i in (1, 2))
            await anext(first)
            await anext(second)
            with pytest.raises(il.LedgerError, match="could belong to"):
                await anext(first)
            assert [found async for found in second] == [f"{task}-2"]

    asyncio.run(main())


def test_a_job_that_runs_an_event_loop_does_not_claim_the_steps_in_it(ledger, task):
    async def inner():
        async with il.AsyncLedger() as client:
            return await client.run(f"{task}-inner", "pay", lambda _: in_another_task())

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


def test_the_thread_of_a_job_that_is_resumed_in_a_newer_block_is_refused(ledger, task):
    def threaded():
        with ledger.begin(f"{task}-order", "pay"):
            yield
            yield in_another_thread()

    running = threaded()
    next(running)
    with ledger.begin(task, "watch"):
        assert in_another_thread() == task
        with pytest.raises(il.LedgerError, match="could belong to"):
            next(running)
        assert in_another_thread() == task


def test_so_is_a_thread_that_such_a_job_leaves_behind_at_the_same_yield(ledger, task):
    def starting():
        with ledger.begin(f"{task}-order", "pay"):
            for _round in range(2):
                yield contextvars.copy_context()

    running = starting()
    next(running)
    with ledger.begin(task, "watch"), ThreadPoolExecutor(1) as pool:
        with pytest.raises(il.LedgerError, match="could belong to"):
            pool.submit(next(running).run, current).result()
        assert current() == task
        running.close()


@pytest.mark.parametrize("begun_inside", [False, True])
def test_the_task_of_an_async_job_does_not_pass_for_its_consumers(task, begun_inside):
    async def main():
        async with il.AsyncLedger() as ledger:
            running = ajob(ledger, f"{task}-order", in_another_task)
            if not begun_inside:
                await anext(running)
            async with await ledger.begin(task, "watch"):
                if begun_inside:  # As wait_for advances it.
                    await asyncio.ensure_future(anext(running))
                with pytest.raises(il.LedgerError, match="could belong to"):
                    await anext(running)

    asyncio.run(main())


def test_a_job_in_a_context_of_its_own_and_its_consumer_may_both_start_threads(ledger, task):
    def threaded():
        with ledger.begin(f"{task}-order", "pay"):
            yield
            yield in_another_thread()

    running, own = threaded(), contextvars.Context()
    own.run(next, running)
    with ledger.begin(task, "watch"):
        assert (own.run(next, running), in_another_thread()) == (f"{task}-order", task)
    running.close()


def test_a_step_that_a_job_begins_may_start_tasks_while_the_job_goes_on(task):
    async def step(ledger, begun, resumed):
        async with await ledger.begin(f"{task}-inner", "pay"):
            begun.set()
            await resumed.wait()
            return await in_another_task()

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


def test_jobs_that_enter_through_helpers_keep_their_attempts(ledger, task):
    def managed(name):
        with Step(ledger, name):
            yield
            yield current()

    def stacked(name):
        with contextlib.ExitStack() as stack:
            enter_step(stack, ledger, name)
            yield
            yield current()

    names = [f"{task}-{i}" for i in range(4)]
    jobs = [kind(name) for kind, name in zip([managed, stacked] * 2, names, strict=True)]
    assert list(list(itertools.zip_longest(*jobs))[1]) == names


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
