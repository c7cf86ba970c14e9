"""Queues trips, kills and freezes the service's processes at random, and judges by the providers' own books.

    python -m examples.travel.crash_run TRIPS

It needs PostgreSQL, and a ledger at $INTENTLEDGER_ADDR. It exits with 1 if any trip is wrong.
"""

import asyncio
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import uuid
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import psycopg
from langgraph.checkpoint.postgres import PostgresSaver

import intentledger as il

from ..stripe.local_stripe import API_KEY, WEBHOOK_SECRET, LocalStripe
from .local_hotel import LocalHotel

PROGRAMS = [["examples.travel.service"]] * 4
PROGRAMS += [["examples.travel.webhooks"], ["intentledger", "serve", "--set", "examples.travel.providers"]]
LONGEST_RUN, FREEZE = 420, 7
Plans = dict[str, list[str]]


@contextmanager
def postgres() -> Iterator[str]:
    """Yields the address of a new database. PostgreSQL will not run as root."""
    programs = Path(subprocess.check_output(["pg_config", "--bindir"], text=True).strip())
    user = None if os.getuid() else "postgres"
    with tempfile.TemporaryDirectory(prefix="travel-", dir="/tmp") as folder:  # Its user must be able to reach it.
        shutil.chown(folder, user or os.getuid())

        def run(program: str, *arguments: str) -> None:
            command = [str(programs / program), "-D", f"{folder}/data", *arguments]
            subprocess.run(command, user=user, cwd=folder, check=True, stdout=subprocess.DEVNULL)

        run("initdb", "-U", "postgres", "-A", "trust", "--no-sync")
        run("pg_ctl", "start", "-w", "-l", "log", "-o", f"-h '' -k {folder}")
        try:
            yield f"host={folder} user=postgres dbname=postgres"
        finally:
            run("pg_ctl", "stop", "-m", "immediate")


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return int(probe.getsockname()[1])


async def queue_trips(job: Any, count: int) -> Plans:
    """Half of the trips change hotels, a quarter do so twice, and a fifth are cancelled."""
    plans, run = {}, uuid.uuid4().hex[:6]
    for i in range(count):
        trip = {"id": f"trip-{run}-{i}", "customer": "cus_1", "card": "pm_1", "cap": 50000, "resumes": i % 2}
        requests = ["book", "change-1", "change-2"][: random.choice((1, 1, 2, 3))] + ["cancel"] * (i % 5 == 0)
        for request in requests:
            asked = trip | {"request": request, "nights": 4 if request == "change-2" else 3}
            await job.configure(lock=trip["id"]).defer_async(trip=asked)
        plans[str(trip["id"])] = requests
    return plans


async def work_under_faults(app: Any, db: psycopg.Connection[Any]) -> Counter[str]:
    def start(program: list[str]) -> subprocess.Popen[bytes]:
        return subprocess.Popen([sys.executable, "-m", *program], stdout=log, stderr=log)

    log = None if os.environ.get("VERBOSE") else subprocess.DEVNULL
    running, faults, end = list(map(start, PROGRAMS)), Counter[str](), time.monotonic() + LONGEST_RUN
    try:
        while db.execute("select from procrastinate_jobs where status in ('todo', 'doing')").rowcount:
            if time.monotonic() > end:
                break
            await asyncio.sleep(random.uniform(2, 4))
            i, fault = random.randrange(len(running)), "frozen" if random.random() < 0.2 else "killed"
            faults[fault] += 1
            if fault == "frozen":
                running[i].send_signal(signal.SIGSTOP)
                asyncio.get_running_loop().call_later(FREEZE, running[i].send_signal, signal.SIGCONT)
            else:
                running[i].kill()
                running[i].wait()
                running[i] = start(PROGRAMS[i])
            for job in await app.job_manager.get_stalled_jobs(seconds_since_heartbeat=5):
                await asyncio.gather(app.job_manager.retry_job(job), return_exceptions=True)
        await asyncio.sleep(10)  # For the last webhooks.
    finally:
        for process in running:
            process.kill()
            process.wait()
    return faults


def wrong_trips(plans: Plans, bank: LocalStripe, hotel: LocalHotel, ledger: il.Ledger) -> Iterator[str]:
    """A trip has one room, or none if it was cancelled. The card has paid for just that, and the ledger agrees."""
    for trip, requests in plans.items():
        rooms = [b["cents"] for b in hotel.bookings.values() if b["trip"] == trip and b["status"] == "confirmed"]
        payments = {p["id"]: p for p in bank.payments if p["metadata"].get("trip") == trip}
        paid = sum(p["amount_received"] for p in payments.values())
        paid -= sum(r["amount"] for r in bank.refunds if r["payment_intent"] in payments and r["status"] != "failed")
        held = sum(p["amount_capturable"] for p in payments.values())
        recorded = sum(entry.paid for entry in ledger.entries(trip) if entry.kind == "payment")
        if len(rooms) != ("cancel" not in requests) or not paid == recorded == sum(rooms) or held:
            yield f"{trip} {requests}: rooms {rooms}, paid {paid}, recorded {recorded}, held {held}"


async def main(count: int) -> int:
    bank, hotel, port = LocalStripe(), LocalHotel(delay=0.3, lost_replies=0.08), free_port()
    bank.delay, bank.search_lag, bank.random_faults = 0.3, 3, {"429": 0.03, "lost": 0.08}
    bank.webhook_url = f"http://127.0.0.1:{port}"
    with postgres() as dsn, psycopg.connect(dsn, autocommit=True) as db:
        os.environ.update(DSN=dsn, HOTEL_URL=hotel.url, STRIPE_URL=bank.url, WEBHOOK_PORT=str(port))
        os.environ.update(STRIPE_KEY=API_KEY, STRIPE_WEBHOOK_SECRET=WEBHOOK_SECRET)
        os.environ.update(no_proxy="127.0.0.1", LANGSMITH_TRACING="false")
        from .service import app, ledger, trip_job  # It reads those settings.

        with PostgresSaver.from_conn_string(dsn) as saver:
            saver.setup()
        async with app.open_async():
            await app.schema_manager.apply_schema_async()
            plans = await queue_trips(trip_job, count)
            faults = await work_under_faults(app, db)
        jobs = Counter(dict(db.execute("select status::text, count(*) from procrastinate_jobs group by 1").fetchall()))
    wrong = list(wrong_trips(plans, bank, hotel, ledger))
    listed = sum(bool(ledger.get_task(trip).open) for trip in plans)
    print(*wrong, f"{count} trips, jobs {dict(jobs)}, processes {dict(faults)}, {listed} listed", sep="\n")
    print(len(wrong), "wrong")
    return 1 if wrong or jobs.total() != jobs["succeeded"] else 0


if __name__ == "__main__":
    sys.exit(asyncio.run(main(int(sys.argv[1]))))
