"""Python SDK: a retry with equal arguments is another request, if a Pydantic argument has a `set` field.

The tools are those of trips.md. The booking takes a model, as agent frameworks' tools do, with `extras: set[str]`. A
worker books and pays, and is killed. Its retry runs in a new process, with the very same JSON for its arguments.
Each Python process has its own seed for hashes, and so its own order for a set; the script fixes two seeds to be
repeatable. The hotel keeps 50 when a room is cancelled. A second trip has the default `if_differs`.

Right: "Called again with the same arguments, a tool returns its first answer, and nothing is sold twice" (trips.md).
One room and one charge are ever made, and both retries finish. Refusing such an argument before any call is fine
too. The control has a list."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk("pydantic")
import intentledger as il
import pydantic

ARGUMENTS = '{"hotel": "Harbour", "extras": ["breakfast", "parking", "cot", "late check-out"]}'


class Stay(pydantic.BaseModel):
    hotel: str
    extras: list[str] if rig.CONTROL else set[str]


def worker(books, task, if_differs, crash):
    def write(**entry):
        with open(books, "a") as file:
            print(json.dumps(entry), file=file)
        return entry

    def cancel(claim):
        fee = 50 if claim.intent.kind == "lodging" else 0
        write(token=claim.token, what=f"cancelled {claim.intent.kind}", fee=fee)
        return il.Finding("cancelled", amount=fee)

    def find(claim):
        return next((entry for entry in map(json.loads, open(books)) if entry["token"] == claim.token), None)

    agency = il.Provider("agency", check=il.checks.lookup(find), cancel=cancel, late_call_bound=60)
    ledger = il.Ledger()
    ledger.set_provider(agency)
    ledger.serve(agency)

    @il.protect(provider=agency, intent=il.Intent("lodging"), amount=300, if_differs=if_differs)
    def book_hotel(grant, stay: Stay):
        return write(token=grant.token, what="room")

    @il.protect(provider=agency, intent=il.Intent("payment"), needs=[il.Intent("lodging")], if_differs="replace")
    def pay(grant):
        grant.charged = sum(booking.amount for booking in grant.needs)
        return write(token=grant.token, what="charge")

    def arrange(_):
        book_hotel(Stay.model_validate_json(ARGUMENTS))
        pay()
        if crash == "crash":
            os.kill(os.getpid(), signal.SIGKILL)

    try:
        ledger.run(task, "book", arrange, lease=1)
        print("finished")
    except il.LedgerError as error:
        print(type(error).__name__)


def scenario():
    wrong = []
    with rig.Cluster() as cluster:
        for if_differs in ("swap", "refuse"):
            books = cluster.folder / f"{if_differs}.jsonl"
            books.touch()
            for seed, crash in (("1", "crash"), ("2", "live")):
                argv = [
                    sys.executable,
                    __file__,
                    "worker",
                    books,
                    f"trip-{if_differs}",
                    if_differs,
                    crash,
                    *sys.argv[1:],
                ]
                run = subprocess.run(
                    argv, env={**os.environ, "PYTHONHASHSEED": seed}, stdout=subprocess.PIPE, text=True, timeout=90
                )
                told = run.stdout.strip()
                rig.need(told or run.returncode == -signal.SIGKILL, f"a worker exited with {run.returncode}")
            sold = [json.loads(line)["what"] for line in books.read_text().splitlines()]
            print(f"{if_differs}: the retry ended with {told!r}, and the books have {sold}")
            if (told, sold) not in (("finished", ["room", "charge"]), ("Invalid", [])):
                wrong.append(f"with {if_differs!r} an identical retry ended with {told!r}, and the books have {sold}")
    return "; ".join(wrong)


if sys.argv[1:2] == ["worker"]:
    worker(*sys.argv[2:6])
else:
    rig.main(scenario)
