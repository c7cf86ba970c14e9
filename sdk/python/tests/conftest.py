"""A real cluster for all tests. The rules that every SDK shares are in test/conformance."""

import asyncio
import gc
import inspect
import os
import random
import socket
import subprocess
import time
import uuid
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from intentledger import AsyncAttempt, AsyncLedger, Finding, Ledger, Provider, checks

ROOT = Path(__file__).parents[3]


def free_ports(count):
    """The first of a run of free ports, below those that the kernel hands out."""
    low, high = map(int, os.environ.get("BLACKBOX_PORTS", "12000-30000").split("-"))
    while True:
        base = random.randrange(low, high - count)
        try:
            with ExitStack() as held:
                for port in range(base, base + count):
                    held.enter_context(socket.create_server(("127.0.0.1", port)))
            return base
        except OSError:
            continue


def eventually(holds):
    deadline = time.monotonic() + 30
    while not holds():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.01)


@pytest.fixture(scope="session")
def binary(tmp_path_factory):
    folder = tmp_path_factory.mktemp("bin")
    subprocess.run(["go", "build", "-buildvcs=false", "-o", f"{folder}/", "./cmd/..."], cwd=ROOT, check=True)
    os.environ["WAYFARER"] = str(folder / "wayfarer")
    return folder / "intentledger"


@contextmanager
def dev_cluster(binary, folder, nodes, base=None, flags=()):
    base = base or free_ports(2 * nodes)
    line = [binary, "dev", "--dir", folder, "--nodes", str(nodes), "--base-port", str(base), *flags]
    with subprocess.Popen(line) as dev:
        try:
            eventually((folder / "cluster.json").exists)
            yield [f"127.0.0.1:{base + 2 * i}" for i in range(nodes)]
        finally:
            dev.terminate()


@pytest.fixture(scope="session", autouse=True)
def cluster(binary, tmp_path_factory):
    os.environ.update(INTENTLEDGER_KEY="", INTENTLEDGER_CA="", LANGSMITH_TRACING="false", no_proxy="127.0.0.1")
    os.environ.update(OPENAI_AGENTS_DISABLE_TRACING="1", PYDANTIC_AI_NO_VERSION_CHECK="1", PYDANTIC_AI_NO_BANNER="1")
    with dev_cluster(binary, tmp_path_factory.mktemp("cluster"), 3) as addresses:
        os.environ["INTENTLEDGER_ADDR"] = ",".join(addresses)
        yield addresses


@pytest.fixture(scope="module", autouse=True)
def short_collections():
    """A full collection stops the renewals too. On busy cores, one over all the frameworks can outlast a lease."""
    gc.collect()
    gc.freeze()


@pytest.fixture
def ledger():
    with Ledger() as ledger:
        yield ledger


class Awaited:
    """Lets a blocking test drive the asyncio API."""

    def __init__(self, target):
        self._target = target

    def __getattr__(self, name):
        def as_async(argument):
            async def call(grant):
                return argument(grant)

            return call if inspect.isroutine(argument) else argument

        def run(*args, **kwargs):
            result = asyncio.run(getattr(self._target, name)(*map(as_async, args), **kwargs))
            return Awaited(result) if isinstance(result, AsyncAttempt) else result

        return run


@pytest.fixture(params=["blocking", "asyncio"])
def client(request, ledger):
    if request.param == "blocking":
        yield ledger
        return
    client = Awaited(AsyncLedger())
    yield client
    client.close()


@pytest.fixture
def task():
    return f"trip-{uuid.uuid4().hex[:8]}"


class Hotel:
    """A provider in memory, for calls that cannot land late."""

    def __init__(self, name):
        self.rooms = {}
        self.provider = Provider(name, check=checks.fencing(lambda c: self.rooms.get(c.token)), cancel=self.cancel)

    def book(self, grant, room="a room"):
        self.rooms[grant.token] = room
        return room

    def cancel(self, claim):
        for part in [*claim.amended, claim]:
            self.rooms.pop(part.token, None)
        return Finding("cancelled")

    def standing(self):
        return sorted(self.rooms.values())


@pytest.fixture
def hotel(ledger, task):
    hotel = Hotel(f"hotel-of-{task}")
    ledger.set_provider(hotel.provider)
    ledger.serve(hotel.provider)
    return hotel


class Bank:
    """An idempotent provider in memory. Its check makes the charge if the call did not."""

    def __init__(self, name):
        self.charges = {}
        check = checks.idempotent(lambda c: self.charge(c.token, c.amount), key_life=86400)
        self.provider = Provider(name, check=check)

    def charge(self, token, cents):
        self.charges.setdefault(token, cents)
        return "charged"

    def total(self):
        return sum(self.charges.values())


@pytest.fixture
def bank(ledger, task):
    bank = Bank(f"bank-of-{task}")
    ledger.set_provider(bank.provider)
    ledger.serve(bank.provider)
    return bank
