#!/usr/bin/env python3
"""A room is booked for three nights. An addition of a fourth names no sale, and is CONFLICT. The step catches that,
and books the free night on its own, as sdk.md advises for a Conflict.

Right: the step finishes, with all four nights booked. The control asks for no addition."""

from kit import CONTROL, SDKS, in_each, main, shop


def nights(first, last):
    return shop.ROOM | {"span": [first, last]}


def scenario(rig, sdk):
    worker = rig.worker(sdk)
    worker.must(sdk, "book", shop.book("Harbour", 300, nights(1, 4)))
    addition = shop.book("Harbour", 100, nights(1, 5), key="night-4", caught=True) | {"purpose": "add"}
    calls = *([] if CONTROL else [addition]), shop.book("Harbour", 100, nights(4, 5))
    tries = [worker.run(sdk, "extend", *calls) for _ in range(3)]
    if not tries[-1]["ok"]:
        return f"with {len(rig.shop.standing(sdk, 'book'))} bookings, each try is {tries[-1]['error']:.12}"


main(in_each(SDKS, scenario))
