"""A live step replaces a room of 300, on a limit of 300. Once the old room has gone, a second step asks to cancel it
too. The first must keep its share of the limit and its exclusive nights, so another trip gets neither.

The control leaves the second step out."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain

ROOM = plain.intent("lodging", "ann", (1, 3))
SHARED = {"accounts": ["card"], "exclusive": True}


def scenario(api):
    api.must("Review/SetAccount", name="card", limit=300, currency="usd")
    book = api.begin("trip", "book")
    ritz = api.make(book, ROOM, 300, **SHARED)
    api.must("Finish", attempt=book)
    change = api.begin("trip", "change-1")
    savoy = {"request": plain.encoded("savoy"), "if_differs": "IF_DIFFERS_REPLACE", **SHARED}
    api.claim(change, ROOM, 300, **savoy)
    api.settle(api.chore(), "CANCELLED")
    if not plain.CONTROL:
        rival = api.begin("trip", "change-2")
        api.resolve(rival, ritz, "CANCEL")
        assert plain.gist(api.claim(rival, ROOM, 250, **SHARED)) == "CONFLICT"
        api.must("Release", attempt=rival)
    used = api.used("card")
    other = plain.gist(api.claim(api.begin("other", "book"), ROOM, 300, **SHARED))
    own = plain.gist(api.claim(change, ROOM, 300, **savoy))
    api.must("Release", attempt=change)
    return (
        own != "granted",
        f"{used} was kept; the other trip was {other}, and the replacement {own}; listed: {api.listed('trip')}",
    )


plain.main(scenario)
