"""A client that was made before a fork, as under Celery and gunicorn. Each script is a process of its own."""

import subprocess
import sys
import textwrap

PRELUDE = """
import gc, os, sys, time, intentledger as il
task, rooms, ledger = sys.argv[1], {}, il.Ledger()
hotel = il.Provider(task, check=il.checks.fencing(lambda claim: "found"))

def book(step, call=lambda grant: grant.token and "booked"):
    return ledger.run(task, step, lambda a: a.perform(il.Intent(step), call, provider=hotel, request=step).receipt)

def in_child(work):
    if os.fork() == 0:
        try:
            print(work(), flush=True)
        except il.LedgerError as e:
            print(type(e).__name__, flush=True)
        gc.collect()
        sys.exit()  # An orderly exit, which runs the client's clean-up.
    os.wait()
"""


def lines_of(script, task):
    command = [sys.executable, "-W", "ignore", "-c", PRELUDE + textwrap.dedent(script), task]
    ran = subprocess.run(command, capture_output=True, text=True, timeout=100)
    assert (ran.returncode, ran.stderr) == (0, "")
    return ran.stdout.split()


def test_children_and_their_parent_all_work(task):
    script = """
    in_child(lambda: ledger.effects(task))
    ledger.set_provider(hotel)
    worker = ledger.serve(hotel)
    in_child(lambda: book("child"))
    in_child(lambda: in_child(lambda: book("grandchild")) or book("again"))
    in_child(lambda: (worker.close(), ledger.close()) and "closed")
    in_child(lambda: book("lost", lambda grant: grant.token / 0))  # The parent's worker checks it.
    print(book("parent"), len(ledger.effects(task)))
    """
    assert lines_of(script, task) == ["[]", "booked", "booked", "booked", "closed", "found", "booked", "5"]


def test_an_attempt_stays_with_the_parent(task):
    script = """
    ledger.set_provider(hotel)
    with ledger.begin(task, "hotel") as attempt:
        in_child(lambda: attempt.perform(il.Intent("car"), print, provider=hotel, request="a car"))
        print(attempt.finish("finished"))
    """
    assert lines_of(script, task) == ["Ended", "finished"]


def test_a_token_is_never_read_where_the_parent_cannot_see_it(task):
    script = """
    def call(grant):
        in_child(lambda: len(grant.token))
        grant.token
        in_child(lambda: len(grant.token))
    ledger.set_provider(hotel)
    book("hotel", call)
    """
    assert lines_of(script, task) == ["Ended", "20"]


def test_forks_beside_busy_threads(task):
    script = """
    import threading
    ledger.set_provider(hotel)
    done, counts = threading.Event(), [0] * 4
    def busy(i):
        while not done.is_set():
            counts[i] += 1
            assert ledger.run(f"{task}-{i}-{counts[i]}", "step", lambda _: i) == i
    threads = [threading.Thread(target=busy, args=[i]) for i in range(4)]
    for thread in threads:
        thread.start()
    for n in range(15):
        in_child(lambda: book(f"step-{n}"))
    done.set()
    for thread in threads:
        thread.join()
    """
    assert lines_of(script, task) == ["booked"] * 15
