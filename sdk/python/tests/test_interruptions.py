"""No interruption leaves a worker hanging, or holding a step, a slot or a chore.

A signal handler may run anywhere on its thread. A trace function stands in for one, at each line in turn.
"""

import asyncio
import concurrent.futures
import gc
import inspect
import itertools
import socket
import sys
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from conftest import eventually

import intentledger as il
from intentledger import _engine, _signals
from intentledger._core import claim, marks
from intentledger._core.cluster import Cluster
from intentledger._core.leases import Lease, Renewer
from intentledger._gen.intentledger.v1 import ledger_pb as pb

ROOM = il.Intent("lodging")
SDK = str(Path(il.__file__).parent)


class TimeLimit(Exception):
    pass


def time_limit():
    raise TimeLimit


@contextmanager
def signal_at(point, handler, within=SDK):
    """Runs the handler at this thread's nth call or line in the SDK. The list that it gives says whether it has."""
    points, ran = itertools.count(), []

    def trace(frame, event, _):
        if not frame.f_code.co_filename.startswith(within) or frame.f_code.co_flags & inspect.CO_GENERATOR:
            return None
        if event in ("call", "line") and next(points) == point:
            ran.append(f"{frame.f_code.co_name}:{frame.f_lineno}")
            handler()
        return trace

    sys.settrace(trace)
    try:
        yield ran
    finally:
        sys.settrace(None)


def cut_off_at_each_point(task, run):
    """Returns the tasks, with the exceptions."""
    cut = {}
    for point in itertools.count():
        try:
            with signal_at(point, time_limit) as ran:
                run(f"{task}-{point}")
        except TimeLimit as error:
            cut[f"{task}-{point}"] = error
        else:
            assert not ran, f"the exception at {ran} was dropped"
            assert point > 50
            return cut


def test_a_time_limit_anywhere_in_a_run_frees_its_step(ledger, task):
    ledger.get_task(task)
    cut = cut_off_at_each_point(task, lambda name: ledger.run(name, "pay", lambda _: "done", lease=1))
    with pytest.raises(il.LedgerError, match="no attempt is current"):
        il.Attempt.current()
    for name in cut:  # Their tracebacks are still held, as by a queue's error handler.
        assert ledger.run(name, "pay", lambda _: "done", patience=20) == "done"


def test_a_time_limit_anywhere_in_a_step_of_one_call_frees_it_and_books_once(ledger, task, hotel, monkeypatch):
    # As Celery's is. Any other exception in a tool is answered with what its check finds.
    monkeypatch.setattr(_signals, "_registered", {TimeLimit})

    def book(name, **options):
        return ledger.step(name, "hotel", **options).perform(ROOM, hotel.book, provider=hotel.provider, request="one")

    book(task)
    cut = cut_off_at_each_point(task, lambda name: book(name, lease=600))
    with pytest.raises(il.LedgerError, match="no attempt is current"):
        il.Attempt.current()
    for name in cut:
        assert book(name, patience=20) == "a room"
    assert len(hotel.rooms) == len(cut) + 2  # The first run and the last were not cut off.


def test_an_unknown_time_limit_in_a_step_of_one_call_frees_it_and_books_once(ledger, task, hotel):
    def book(name, **options):
        return ledger.step(name, "hotel", **options).perform(ROOM, hotel.book, provider=hotel.provider, request="one")

    book(task)
    errors = []
    for point in itertools.count():
        name = f"{task}-{point}"
        try:
            with signal_at(point, time_limit) as ran:
                assert book(name, lease=600) == "a room"
            assert len(hotel.rooms) == point + 2
        except (TimeLimit, il.NotPerformed) as error:  # Within the tool it is answered with what the check finds.
            errors.append(error)
        assert book(name, patience=20) == "a room"
        assert len(hotel.rooms) == point + 2
        if not ran:
            break
    assert len(errors) > 50


def test_a_time_limit_anywhere_in_a_with_block_frees_its_step(ledger, task):
    def run(name):
        with ledger.begin(name, "pay", lease=1):
            pass

    ledger.get_task(task)
    with concurrent.futures.ThreadPoolExecutor(1) as worker:  # It lives on, and so does its context.
        names = worker.submit(lambda: list(cut_off_at_each_point(task, run))).result()
        gc.collect()
        for name in names:
            assert ledger.run(name, "pay", lambda _: "done", patience=20) == "done"


def test_a_grant_runs_no_library_code_that_a_signal_could_leave_holding_a_lock(ledger, task, bank):
    def charge(grant):
        with signal_at(0, lambda: None, (threading.__file__, str(Path(concurrent.futures.__file__).parent))) as ran:
            grant.charged = 300
            grant.on_cancel(lambda: None)
            assert not grant.cancelled
            receipt = bank.charge(grant.token, 300)
            grant.charged = 310
        locked.extend(ran)
        return receipt

    locked = []
    ledger.run(
        task,
        "pay",
        lambda a: (
            a.perform(
                il.Intent("payment"),
                charge,
                provider=bank.provider,
                request="the bill",
                purpose="charge",
                currency="usd",
            ).receipt
        ),
    )
    assert locked == []


@pytest.mark.parametrize("kind", [TimeoutError, RuntimeError])
def test_a_time_limit_anywhere_in_the_setting_of_an_amount_reaches_the_tool(ledger, task, bank, kind):
    def strike():
        raise kind("out of time")

    def charge(grant):
        receipt = bank.charge(grant.token, 300)
        for point in itertools.count():
            with suppress(kind), signal_at(point, strike) as ran:
                grant.charged = 300 + point
                dropped.extend(ran)
            if not ran:
                return receipt

    dropped = []
    ledger.run(
        task,
        "pay",
        lambda a: (
            a.perform(
                il.Intent("payment"),
                charge,
                provider=bank.provider,
                request="the bill",
                purpose="charge",
                currency="usd",
            ).receipt
        ),
    )
    assert dropped == []


def test_a_close_anywhere_in_a_call_returns_and_ends_the_call(task):
    def close_at(point):
        with il.Ledger() as client, signal_at(point, client.close) as ran, suppress(il.Ended):
            client.get_task(task)
            client.get_task(task)
        return ran

    def close_everywhere():
        done.set_result(next(point for point in itertools.count() if not close_at(point)))

    done = concurrent.futures.Future()
    threading.Thread(target=close_everywhere, daemon=True).start()
    assert done.result(100) > 50


def test_a_close_anywhere_in_the_read_of_a_token_ends_the_call(task, bank, monkeypatch):
    for module in (_engine, marks):
        monkeypatch.setattr(module, "GRACE", 0.05)

    def close_at(point):
        def charge(grant):
            with signal_at(point, client.close) as ran:
                closed.append(ran)
                return grant.token

        closed = []
        with il.Ledger() as client, suppress(il.Ended):
            client.begin(f"{task}-{point}", "pay").perform(
                il.Intent("payment"),
                charge,
                provider=bank.provider,
                request="the bill",
                purpose="charge",
                currency="usd",
            )
        return closed[0]

    assert next(point for point in itertools.count() if not close_at(point)) > 10


def test_no_finalizer_runs_on_the_callers_thread(ledger, task, hotel, monkeypatch):
    """Python drops an exception that a signal handler raises in one."""

    def receive(box):
        mail = real_receive(box)
        threading.Event().wait(0.05)  # So that the core lets go of it first.
        return mail

    def note(frame, event, _):
        if event == "call" and frame.f_code.co_name in ("__del__", "_remove", "remove"):
            finalizers.append(frame.f_code)

    finalizers, real_receive = [], _engine._receive
    monkeypatch.setattr(_engine, "_receive", receive)
    gc.disable()  # A collection would run those of other tests' objects.
    sys.setprofile(note)
    try:
        ledger.run(
            task,
            "hotel",
            lambda a: a.perform(ROOM, lambda _: "a room", provider=hotel.provider, request="a room").receipt,
        )
    finally:
        sys.setprofile(None)
        gc.enable()
    assert finalizers == []


@pytest.mark.parametrize("kind", [TimeoutError, RuntimeError])
def test_an_exception_in_the_wake_up_of_the_core_reaches_the_caller(ledger, task, kind):
    def strike(_frame, event, function):
        if event == "c_return" and isinstance(getattr(function, "__self__", None), socket.socket):
            raise kind("out of time")

    ledger.get_task(task)
    sys.setprofile(strike)
    try:
        with pytest.raises(kind, match="out of time"):
            ledger.get_task(task)
    finally:
        sys.setprofile(None)
    assert ledger.get_task(task).open == []


@pytest.mark.parametrize("is_async", [False, True])
def test_a_check_whose_future_was_cancelled_is_run_again(ledger, task, is_async):
    runs = []

    def check(_):
        runs.append(None)
        if len(runs) == 1:
            raise concurrent.futures.CancelledError
        return il.Finding("exists", "a room")

    async def acheck(claim):
        return check(claim)

    async def lose_the_reply(_):
        raise ConnectionError

    async def main():
        async with il.AsyncLedger() as client:
            await client.serve(provider)
            async with await client.begin(task, "hotel", patience=30) as attempt:
                return await attempt.perform(ROOM, lose_the_reply, provider=provider, request="a room")

    provider = il.Provider(task, check=acheck if is_async else check)
    ledger.set_provider(provider)
    assert asyncio.run(main()).receipt == "a room"


def test_a_granted_call_waits_for_a_renewal_no_longer_than_the_timeout(ledger, task, hotel, monkeypatch):
    monkeypatch.setattr(Renewer, "_renew", lambda *_: asyncio.sleep(0))
    with il.Ledger(timeout=3) as client, client.begin(task, "hotel", lease=600, deadline=60) as attempt:
        monkeypatch.setattr(Lease, "holds", lambda _: False)
        with pytest.raises(il.Unavailable, match="no call was made"):
            attempt.perform(ROOM, hotel.book, provider=hotel.provider, request="a room")
        assert ledger.get_task(task).open == [] and hotel.standing() == []


def test_an_abandoned_claim_is_withdrawn_however_late_its_answers_come(ledger, task, hotel, monkeypatch):
    send, asked, answering = Cluster.do, [], threading.Event()

    async def stalling(cluster, request, *rest, **options):
        answer = await send(cluster, request, *rest, **options)
        if isinstance(request, pb.ClaimRequest):
            asked.append(request)
            if len(asked) == 2:
                raise il.Unavailable("no answer")
            while not answering.is_set():
                await asyncio.sleep(0.01)
        return answer

    monkeypatch.setattr(Cluster, "do", stalling)
    monkeypatch.setattr(claim, "GRACE", 0.01)

    async def main():
        async with il.AsyncLedger() as client, await client.begin(task, "hotel", lease=600) as attempt:
            call = asyncio.create_task(attempt.perform(ROOM, pytest.fail, provider=hotel.provider, request="a room"))
            await asyncio.to_thread(eventually, lambda: asked)
            call.cancel()
            await asyncio.to_thread(eventually, lambda: not attempt._state.flights)
            assert [c.state for c in ledger.get_task(task).open] == ["claimed"]
            answering.set()
            await asyncio.to_thread(eventually, lambda: not ledger.get_task(task).open)

    asyncio.run(main())


def test_only_the_call_that_cancelled_a_room_is_told_so_when_its_client_closes(ledger, task, hotel):
    def close_first(grant):
        client.close()
        return grant.token

    ledger.run(task, "book", lambda a: a.perform(ROOM, hotel.book, provider=hotel.provider, request="a room").token)
    with il.Ledger() as client:
        other, changing = client.begin(f"{task}-other", "book"), client.begin(task, "change")
        with pytest.raises(il.Ended) as own:
            changing.perform(ROOM, close_first, provider=hotel.provider, request="a suite", if_differs="replace")
        with pytest.raises(il.Ended) as others:
            other.check()
    assert (len(own.value.cancelled), len(others.value.cancelled)) == (1, 0)
