"""Python SDK: one failure of a check, or of a cancel, holds that chore for as long as the worker lives.

A blocking check hands its request to the application's thread pool, and waits for the future. The pool is recycled
once with `cancel_futures=True`, so that one run of the check raises `concurrent.futures.CancelledError`, an ordinary
Exception. Every later run would succeed. A second, healthy worker serves the provider too. The same is then done to
a cancel.

Right: "A function that raises is asked again later" (python-sdk.md, Providers). The retry is handed the room within
its patience, and the cancellation is made. The control's functions raise a ConnectionError once."""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk()
import intentledger as il


def fail():
    if rig.CONTROL:
        raise ConnectionError("the hotel is unreachable")
    pool, busy = ThreadPoolExecutor(1), threading.Event()
    pool.submit(busy.wait)
    request = pool.submit(lambda: None)
    pool.shutdown(wait=False, cancel_futures=True)
    busy.set()
    request.result()


def scenario():
    rooms, runs, wrong = {}, {"check": 0, "cancel": 0}, []

    def once(kind):
        runs[kind] += 1
        if runs[kind] == 1:
            fail()

    def search(claim):
        once("check")
        return rooms.get(claim.token)

    def cancel(claim):
        once("cancel")
        rooms.pop(claim.token, None)
        return il.Finding("cancelled")

    hotels = il.Provider("hotels", check=il.checks.lookup(search), cancel=cancel, late_call_bound=60)

    def book(attempt, lose_reply=False):
        def call(grant):
            rooms[grant.token] = "Harbour"
            if lose_reply:
                raise TimeoutError("the reply was lost")
            return "Harbour"

        return attempt.perform(il.Intent("lodging"), call, provider=hotels).token

    with rig.Cluster():
        for kind in runs:
            ledger, other = il.Ledger(), il.Ledger()
            ledger.set_provider(hotels)
            ledger.serve(hotels)
            second = threading.Thread(target=lambda: rig.until(lambda: runs[kind], 10) and other.serve(hotels))
            second.start()
            task = f"trip-{kind}"
            try:
                token = ledger.run(task, "book", lambda a: book(a, kind == "check"), patience=40)
                if kind == "cancel":
                    ledger.run(task, "undo", lambda a: a.cancel(token).state, patience=40)
                print(f"the {kind} ran {runs[kind]} times, and the step finished")
            except il.Unresolved as refusal:
                wrong.append(f"the {kind} ran {runs[kind]} time in 40 s, and the caller got {type(refusal).__name__}")
            second.join()
            rig.need(runs[kind], f"the {kind} never ran")
            ledger.close()
            other.close()
    return "; ".join(wrong)


rig.main(scenario)
