"""A retry sends the same JSON request with a line break before it, as a template makes one. It is the same call, so
it must be handed the room, and cancel nothing.

The control has the line break after it."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain

ROOM = plain.intent("lodging", "ann", (1, 3))
REQUEST = '{"hotel":"ritz"}'


def scenario(api):
    ritz = api.make(api.begin("trip", "book"), ROOM, 300, request=plain.encoded(REQUEST))
    again = plain.encoded(REQUEST + "\n" if plain.CONTROL else "\n" + REQUEST)
    answer = api.claim(api.begin("trip", "book"), ROOM, 300, request=again, if_differs="IF_DIFFERS_REPLACE")
    room = plain.state(api.find(ritz))
    return room != "COMMITTED", f"the retry was {plain.gist(answer)}, and the room is {room}"


plain.main(scenario)
