"""Kills and freezes a real worker at every point of a trip, and judges by the providers' own books.

A second worker then takes the trip to its end. Only after that does a frozen one wake, and go on where it was.
"""

import multiprocessing
import os
import signal
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from multiprocessing.connection import wait

import pytest
import trip_worker
from trip_books import Books, served

import intentledger as il

AT_ONCE, PATIENCE = 24, 60
processes = multiprocessing.get_context("forkserver")
processes.set_forkserver_preload(["intentledger", "pytest", "http.client"])  # Imports would take most of the time.
# Starting a process reads the others' exit codes. If two threads read one, the second makes up 255.
reaping = threading.Lock()


@contextmanager
def worker(story, task, port, *, second=False, stop_at=None, stop_signal=None):
    """Gives the process, and the points that it reaches until it stops or ends."""
    reader, writer = processes.Pipe(duplex=False)
    process = processes.Process(target=trip_worker.work, args=(story, task, port, second, stop_at, stop_signal, writer))
    with reaping:
        process.start()
    writer.close()
    try:
        reached = []
        with suppress(EOFError):
            while stop_at not in reached:
                assert reader.poll(PATIENCE), f"it hangs after {reached[-1:]}"
                reached.append(reader.recv())
        yield process, reached
    finally:
        with reaping:
            process.kill()
            process.join()
        reader.close()


def ends_well(process):
    assert wait([process.sentinel], PATIENCE), "it never ended"
    with reaping:
        process.join()
        assert process.exitcode == 0


def take_trip(ledger, story, stop_at=None, stop_signal=None):
    """Returns the points that the first worker reached."""
    task, books = f"trip-{uuid.uuid4().hex[:12]}", Books()
    with served(books) as port, ExitStack() as stack:
        providers = trip_worker.Providers(task, port).by_kind.values()
        for provider in providers:
            ledger.set_provider(provider)
        first, reached = stack.enter_context(worker(story, task, port, stop_at=stop_at, stop_signal=stop_signal))
        if stop_at is not None:
            assert stop_at in reached, "the worker never came to that point"
            with worker(story, task, port, second=True) as (second, _):
                ends_well(second)
        for provider in providers:  # For what a woken worker leaves behind.
            stack.callback(ledger.serve(provider).close)
        if stop_signal == signal.SIGSTOP:
            os.kill(first.pid, signal.SIGCONT)
        if stop_signal != signal.SIGKILL:
            ends_well(first)
        deadline = time.monotonic() + PATIENCE
        while any(c.state != "duplicate" for c in ledger.get_task(task).open) and time.monotonic() < deadline:
            time.sleep(0.05)
        assert not books.sent_twice, "only the bank may be sent a token twice"
        assert not books.was_roomless, "the traveller was once without a room"
        JUDGES[story](ledger, task, books)
        totals = {kind: books.total(kind) for kind in ("flight", "lodging", "payment") if books.standing(kind)}
        assert ledger.standing(task).totals == totals
    return reached


def paid_for_four_nights(ledger, task, books):
    assert (books.standing("lodging"), books.total("lodging")) in [(["Station"], 600), (["Quay"], 680)]
    assert books.standing("flight") == []
    assert (books.standing("payment"), books.total("payment")) == (["card"], books.total("lodging"))
    assert ledger.get_task(task).open == []


def paid_by_transfer(ledger, task, books):
    assert (books.standing("lodging"), books.total("lodging")) == (["Station"], 450)
    assert (books.standing("payment"), books.total("payment")) == (["transfer"], 450)
    assert ledger.get_task(task).open == []
    assert not any(c.pending for c in ledger.standing(task).effects)


def second_room_is_listed(ledger, task, books):
    assert books.standing("lodging") == ["Harbour, non-refundable", "Station"]
    assert [(c.state, c.receipt) for c in ledger.get_task(task).open] == [("duplicate", "Harbour, non-refundable")]
    with pytest.raises(il.Finished) as done:
        ledger.begin(task, "swap")
    assert done.value.result == "both stand: Harbour, non-refundable and Station"


JUDGES = {
    trip_worker.changes: paid_for_four_nights,
    trip_worker.late_answers: paid_by_transfer,
    trip_worker.refused_refund: second_room_is_listed,
}
SOME_POINTS = {
    trip_worker.changes: {"after swap: Commit lodging", "after cancel payment", "after refund: call payment"},
    trip_worker.late_answers: {"before webhook: debit ended", "after webhook: Station confirmed"},
    trip_worker.refused_refund: {"after cancel lodging"},
}


@pytest.mark.timeout(300)
@pytest.mark.parametrize("story", JUDGES, ids=lambda story: story.__name__)
def test_the_books_end_right_wherever_a_worker_stops(ledger, story):
    points = take_trip(ledger, story)
    assert SOME_POINTS[story] <= set(points)
    with ThreadPoolExecutor(AT_ONCE) as pool:
        trips = {
            f"{how.name} {point}": pool.submit(take_trip, ledger, story, point, how)
            for point in points
            for how in (signal.SIGKILL, signal.SIGSTOP)
        }
    print(f"{len(points)} points")
    failures = [f"{name}: {trip.exception()!r}" for name, trip in trips.items() if trip.exception()]
    assert not failures, "\n".join(failures)
