#!/usr/bin/env python3
"""Ann's nights 1 to 3 are exclusive, by an operator's rule. An `add` of -100 gives up night 1. It names the sale by `of`, and its intent
has nights 2 and 3 and no subject. That must be refused, or the task must go on holding those nights.

--control gives that intent its subject."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import time

from rig import CONTROL, Provider, Task, intent, main, refusal_of


def case(cluster):
    hotel, trip = Provider(cluster, "hotel"), Task(cluster)
    cluster.command("account", "require", "--kind", "lodging", "--exclusive")
    room = trip.do(hotel, intent("lodging", "ann", (1, 4)), "book", 300)
    refusal_of(
        lambda: trip.do(
            hotel,
            intent("lodging", "ann" if CONTROL else None, (2, 4)),
            "add",
            -100,
            key="k",
            of=room,
            terms={"releasesRest": True},
        )
    )
    time.sleep(1)
    if not refusal_of(lambda: Task(cluster).do(hotel, intent("lodging", "ann", (2, 4)), "book", 200)):
        return [
            f"a second task is granted Ann's nights 2 and 3, and account list --troubled says: {cluster.command('account', 'list', '--troubled').strip()}"
        ]


main(case)
