"""A worker books the Ritz and dies. Its retry cancels that and books the Savoy. The hotel reports that the
cancellation failed, and refuses a second one. The Ritz must stay a listed DUPLICATE, and never be committed.

The control commits the Ritz before its worker dies. With --close, a close that keeps takes the adoption's place."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain

ROOM = plain.intent("lodging", "ann", (1, 3))


def scenario(api):
    first = api.begin("trip", "hotel")
    ritz = (api.make if plain.CONTROL else api.grant)(first, ROOM, 300)
    retry = api.begin("trip", "hotel")
    if not plain.CONTROL:
        api.settle(api.chore(), "EXISTS", receipt=plain.encoded("ritz"))
    api.resolve(retry, ritz, "CANCEL")
    api.settle(api.chore(), "CANCELLED")
    api.make(retry, ROOM, 400)
    api.must("Finish", attempt=retry)
    api.must("Report", token=ritz, outcome="REPORT_UNDO_FAILED")
    tidy = api.begin("trip", "tidy")
    api.resolve(tidy, ritz, "CANCEL")
    after = plain.state(api.settle(api.chore(), "KEPT"))
    if "--close" in sys.argv:
        api.must("Review/CloseTask", task="trip")
    else:
        api.resolve(tidy, ritz, "ADOPT")
    rooms = [plain.state(claim) for claim in api.standing("trip")]
    return rooms.count(
        "COMMITTED"
    ) > 1, f"the kept room was {after}; the slot has {rooms}; listed: {api.listed('trip')}"


plain.main(scenario)
