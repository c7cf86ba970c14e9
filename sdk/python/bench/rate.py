"""One process's steps a second, each with one call at a fencing provider, against the cluster at $INTENTLEDGER_ADDR."""

import argparse
import asyncio
import itertools
import secrets
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import intentledger as il

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--api", nargs="+", default=["threads", "asyncio"], choices=["threads", "asyncio"])
parser.add_argument("--by", default="call", choices=["call", "run"], help="a step of one call, or ledger.run")
parser.add_argument("--callers", type=int, default=64)
parser.add_argument("--bytes", type=int, default=256, help="of each request and receipt")
parser.add_argument("--records", action="store_true", help="a list of small objects, and not one string")
parser.add_argument("--seconds", type=float, default=3)
options = parser.parse_args()

hotel = il.Provider("bench-fencing", check=il.checks.fencing(lambda claim: None))
protected = il.protect(provider=hotel, intent=il.Intent("lodging"), name="protected")
RUN, numbers = secrets.token_hex(8), itertools.count()
RECORDS = [
    {"id": n, "guest": secrets.token_urlsafe(12), "rate": 99.5, "late": False} for n in range(options.bytes // 64)
]
PAYLOAD = RECORDS if options.records else secrets.token_urlsafe(options.bytes)[: options.bytes]


@protected
def book(grant: il.Grant, wish: object) -> list[object]:
    return [grant.token, wish]


@protected
async def abook(grant: il.Grant, wish: object) -> list[object]:
    return [grant.token, wish]


def with_threads(until: float) -> list[float]:
    waits = []

    def caller(_: int) -> None:
        while (began := time.monotonic()) < until:
            task = f"{RUN}-{next(numbers)}"
            if options.by == "call":
                receipt = ledger.step(task, "hotel").call(book, PAYLOAD)
            else:
                receipt = ledger.run(task, "hotel", lambda _: book(PAYLOAD))
            assert receipt[1] == PAYLOAD
            waits.append(time.monotonic() - began)

    with il.Ledger() as ledger, ThreadPoolExecutor(options.callers) as pool:
        list(pool.map(caller, range(options.callers)))
    return waits


def with_asyncio(until: float) -> list[float]:
    waits = []

    async def caller(ledger: il.AsyncLedger) -> None:
        while (began := time.monotonic()) < until:
            task = f"{RUN}-{next(numbers)}"
            if options.by == "call":
                receipt = await ledger.step(task, "hotel").call(abook, PAYLOAD)
            else:
                receipt = await ledger.run(task, "hotel", lambda _: abook(PAYLOAD))
            assert receipt[1] == PAYLOAD
            waits.append(time.monotonic() - began)

    async def callers() -> None:
        async with il.AsyncLedger() as ledger:
            await asyncio.gather(*(caller(ledger) for _ in range(options.callers)))

    asyncio.run(callers())
    return waits


with il.Ledger() as operator:
    operator.set_provider(hotel)
for api in options.api:
    start, cpu = time.monotonic(), time.process_time()
    waits = (with_threads if api == "threads" else with_asyncio)(start + options.seconds)
    rate, cost = len(waits) / (time.monotonic() - start), (time.process_time() - cpu) / len(waits)
    print(f"{api}: {rate:.0f} steps/s, {cost * 1e6:.0f} us of CPU each, median {statistics.median(waits) * 1e3:.2f} ms")
