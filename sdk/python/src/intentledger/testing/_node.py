"""Runs a ledger of one node on loopback."""

import os
import random
import shutil
import socket
import subprocess
import sysconfig
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

_START_TIMEOUT = 60.0


@contextmanager
def running_node() -> Iterator[str]:
    """Yields the node's address, then stops it and deletes its data."""
    binary, port = _binary(), _free_port_pair()
    with tempfile.TemporaryDirectory(prefix="intentledger-") as name:
        data, log = Path(name, "data"), Path(name, "dev.log")
        command = [binary, "dev", "--dir", str(data), "--nodes", "1", "--base-port", str(port)]
        with log.open("wb") as output, subprocess.Popen(command, stdout=output, stderr=output) as dev:
            try:
                _await_serving(dev, data, log)
                yield f"127.0.0.1:{port}"
            finally:
                dev.terminate()


def _binary() -> str:
    name = os.environ.get("INTENTLEDGER_BIN") or "intentledger"
    path = shutil.which(name) or shutil.which(name, path=sysconfig.get_path("scripts"))  # Where a wheel puts it.
    if path is None:
        raise FileNotFoundError(
            f"{name} is not a program: put intentledger on the PATH, or its path in INTENTLEDGER_BIN"
        )
    return path


def _free_port_pair() -> int:
    """A node listens on two ports. These lie below those that the kernel gives to outgoing connections."""
    for port in random.SystemRandom().sample(range(12000, 30000), 100):  # Tests often seed `random` alike.
        with (
            suppress(OSError),
            socket.create_server(("127.0.0.1", port)),
            socket.create_server(("127.0.0.1", port + 1)),
        ):
            return port
    raise OSError("found no free port on 127.0.0.1")


def _await_serving(dev: subprocess.Popen[bytes], data: Path, log: Path) -> None:
    deadline = time.monotonic() + _START_TIMEOUT
    while not (data / "cluster.json").exists():
        if dev.poll() is not None or time.monotonic() > deadline:
            raise RuntimeError(f"the ledger did not start: {log.read_text(errors='replace')}")
        time.sleep(0.01)
