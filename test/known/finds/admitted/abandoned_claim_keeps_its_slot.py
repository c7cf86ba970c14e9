"""A Python caller stops waiting for a claim while both followers are frozen. They wake 4 s later, and it is granted.

Right: the attempt, which lives on, gives the grant back. Wrong: it has stopped trying after 2 s, so other steps cannot
have the slot. --control: they wake at once."""

from pathlib import Path

from lib.rig import CONTROL, Lab, check, main, run_with_sdk

PROGRAM = """
import asyncio, os, signal
import intentledger as il


async def book(grant):
    return grant.token


def tell_nodes(number):
    for pid in {pids}:
        os.kill(pid, number)


async def abandon():
    async with il.AsyncLedger() as ledger:
        attempt = await ledger.begin("trip", "hotel", lease=3600)
        await attempt.perform(il.Intent("flight"), book, provider="inn")
        tell_nodes(signal.SIGSTOP)
        call = asyncio.create_task(attempt.perform(il.Intent("lodging"), book, provider="inn"))
        await asyncio.sleep(0.05)
        call.cancel()
        await asyncio.sleep({frozen_for})
        tell_nodes(signal.SIGCONT)
        await asyncio.sleep(8)
        os._exit(0)


asyncio.run(abandon())
"""


def scenario(binary):
    with Lab(binary) as cluster:
        api = cluster.found(partitions=1)
        leader, _ = cluster.await_calm()[1]
        pids = [node.pid for node in cluster.nodes if node.name != leader]
        run_with_sdk(Path.cwd(), cluster, PROGRAM.format(pids=pids, frozen_for=0 if CONTROL else 4))
        check("lodging" in str(api.history("trip")), "the abandoned claim never landed")
        if held := api.call("GetTask", task="trip").open:
            return f"8 s after the followers woke, the abandoned claim is still {held[0].state}"


main(scenario)
