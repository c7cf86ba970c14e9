"""A client follows its ledger to another cluster."""

import subprocess
import time
from contextlib import ExitStack, contextmanager

import pytest
from conftest import dev_cluster, eventually, free_ports

from intentledger import Intent, Ledger
from intentledger._core.http import Http


@contextmanager
def running(binary, line):
    with subprocess.Popen([binary, *line.split()]) as process:
        try:
            yield
        finally:
            process.terminate()


def succeeds(binary, line):
    return subprocess.run([binary, *line.split()], check=False).returncode == 0


@pytest.fixture
def pair(binary, tmp_path):
    second = f"127.0.0.1:{free_ports(2)}"
    with running(binary, f"node --data {tmp_path}/second --listen {second}"), ExitStack() as old:
        [first] = old.enter_context(dev_cluster(binary, tmp_path / "first", 1))
        assert succeeds(binary, f"provider set hotel --addr {first}")
        assert succeeds(binary, f"standby init --from {first} --addr {second} --replicas 1 --partitions 7")
        yield first, second, old.close


def book(attempt, night):
    attempt.perform(Intent(night), lambda _: "a room", provider="hotel", request="a room")


@pytest.mark.parametrize("streams", [True, False])
def test_an_attempt_goes_on_through_a_switch(binary, pair, streams, monkeypatch):
    async def refused(_):
        return None

    first, second, stop_first = pair
    if not streams:
        monkeypatch.setattr(Http, "upgrade", refused)
    with Ledger(first) as ledger, ledger.begin("trip", "stay") as attempt:
        book(attempt, "monday")
        assert succeeds(binary, f"standby switch --from {first} --addr {second} --max-pause 1m")
        time.sleep(6)  # Longer than the lease, so renewals must find the way by themselves.
        with Ledger(first) as latecomer:
            assert len(latecomer.effects("trip")) == 1
        stop_first()
        book(attempt, "tuesday")
        assert len(ledger.effects("trip")) == 2


def test_a_client_with_both_addresses_finds_a_promoted_standby(binary, pair):
    first, second, stop_first = pair
    with Ledger(f"{first},{second}") as ledger:
        with ledger.begin("trip", "stay") as attempt:
            book(attempt, "monday")
        with running(binary, f"standby follow --from {first} --addr {second}"):
            eventually(lambda: succeeds(binary, f"status --addr {second}"))
        stop_first()
        assert succeeds(binary, f"standby promote --addr {second} --accept-data-loss")
        assert len(ledger.effects("trip")) == 1


def test_a_client_finds_its_first_address_again_after_a_switch(binary, pair, tmp_path):
    first, _, stop_first = pair
    third = f"127.0.0.1:{free_ports(2)}"
    with Ledger(first) as ledger, ExitStack() as west:
        west.enter_context(running(binary, f"node --data {tmp_path}/third --listen {third}"))
        with ledger.begin("trip", "stay") as attempt:
            book(attempt, "monday")
        assert succeeds(binary, f"standby init --from {first} --addr {third} --replicas 1")
        assert succeeds(binary, f"standby switch --from {first} --addr {third} --max-pause 1m")
        assert len(ledger.effects("trip")) == 1
        stop_first()
        with running(binary, f"node --data {tmp_path}/again --listen {first}"):
            assert succeeds(binary, f"standby init --from {third} --addr {first} --replicas 1")
            with running(binary, f"standby follow --from {third} --addr {first}"):
                eventually(lambda: succeeds(binary, f"status --addr {first}"))
            west.close()
            assert succeeds(binary, f"standby promote --addr {first} --accept-data-loss")
            assert len(ledger.effects("trip")) == 1
