"""Plain code books a room of 300, whose guard pauses for a yes, and a flight of 900. The first argument is a bug's id.

A502: the flight comes second, and its guard asks only if the run has no approval. Right: the room's yes books no flight.
A506: the flight's guard only checks a limit, and overtakes the room in the run with the yes. Right: both are booked.
In A502's control the code keeps an approval for each call, and in A506's the flight does not overtake."""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "new-approvals"))
from kit import CONTROL, il, main, outcome, protect, worker

BOTH_ASK = sys.argv[1] == "A502"


async def send(grant: il.Grant) -> dict:
    return await asyncio.to_thread(worker.send, grant)


async def run(approval: str | None) -> None:
    async def ask_about_room() -> None:
        if approval is None:
            await il.AsyncAttempt.current().pause("room")

    async def check_flight() -> None:
        if BOTH_ASK and (CONTROL or approval is None):
            await il.AsyncAttempt.current().pause("flight")

    stay = protect("book", amount=300, before=ask_about_room)(send)
    fly = protect("book", il.Intent("flight"), amount=900, before=check_flight)(send)

    async def work(_: il.AsyncAttempt) -> None:
        overtakes = approval and not BOTH_ASK and not CONTROL
        for call in (fly, stay) if overtakes else (stay, fly):
            await call()

    async with il.AsyncLedger() as ledger:
        await ledger.run("trip", "both", work, approval=approval)


def scenario(rig):
    with worker.connect():
        outcome(asyncio.run, run(outcome(asyncio.run, run(None)).approval))
    if (booked := len(rig.shop.standing("trip", "book"))) != (1 if BOTH_ASK else 2):
        return f"the room's yes has booked {booked} of the room and the flight"


main(scenario)
