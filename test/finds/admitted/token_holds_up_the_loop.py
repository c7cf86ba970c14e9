"""An async tool reads `grant.token` at an idempotent provider, while the ledger's node is frozen for 3 s.

Right: the event loop's other tasks run on. Wrong: they stop for as long as the node does.
With --price it first prices a call that has a budget, at a provider that needs no token."""

import asyncio
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from typing import Any

FREEZE = 3
PRICES = "--price" in sys.argv
LEDGER = f"{os.environ['BLACKBOX_BUILT']}/intentledger"


async def longest_stop(addr: str, node: subprocess.Popen[bytes]) -> float:
    import intentledger as il  # main has just installed it.

    async def charge(grant: Any) -> Any:
        node.send_signal(signal.SIGSTOP)
        os.waitpid(node.pid, os.WUNTRACED)
        threading.Timer(FREEZE, node.send_signal, [signal.SIGCONT]).start()
        if PRICES and "--control" not in sys.argv:
            grant.charged = 300
        return await grant.read_token() if "--control" in sys.argv else grant.token

    bank = il.Provider("bank", check=il.checks.idempotent(lambda claim: claim.token, key_life=86400))
    async with il.AsyncLedger(addr) as ledger:
        terms = {"request": "the bill", "purpose": "charge", "currency": "usd"}
        if PRICES:
            bank, terms = il.Provider("bank"), terms | {"budget": "trip"}
            await ledger.set_task("trip", budgets={"trip": 500})
        await ledger.set_provider(bank)
        async with await ledger.begin("trip", "pay", lease=30) as attempt:
            paying = asyncio.create_task(attempt.perform(il.Intent("payment"), charge, provider=bank, **terms))
            longest = 0.0
            while not paying.done():
                began = time.monotonic()
                await asyncio.sleep(0.01)
                longest = max(longest, time.monotonic() - began)
            try:
                await paying
            except il.Unavailable:  # The call may be refused, if that leaves nothing behind and a retry goes.
                assert not (await ledger.get_task("trip")).open and not (await ledger.standing("trip")).effects
                await attempt.perform(
                    il.Intent("payment"),
                    lambda grant: grant.read_token(),
                    provider=bank,
                    request="the bill",
                    purpose="charge",
                    currency="usd",
                )
    return longest


def main(folder: str) -> int:
    subprocess.run([sys.executable, "-m", "pip", "install", "-q", "--target", folder, "./sdk/python"], check=True)
    sys.path.insert(0, folder)
    with socket.create_server(("127.0.0.1", 0)) as probe:
        addr = f"127.0.0.1:{probe.getsockname()[1]}"
    node = subprocess.Popen([LEDGER, "node", "--data", f"{folder}/node", "--listen", addr])
    try:
        subprocess.run([LEDGER, "init", "--addr", addr, "--replicas", "1"], check=True)
        longest = asyncio.run(longest_stop(addr, node))
    finally:
        node.kill()
        node.wait()
    print(f"The event loop stopped for {longest:.1f} s.")
    return int(longest > FREEZE / 2)


with tempfile.TemporaryDirectory() as scratch:
    try:
        status = main(scratch)
    except Exception as failure:
        print(repr(failure))
        status = 2
sys.exit(status)
