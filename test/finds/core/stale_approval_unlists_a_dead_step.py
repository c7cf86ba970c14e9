"""A step asks a person twice under one key, so the first id is void. On the second yes it books a room and dies, and
is listed as STEP_DIED. The old yes is then delivered, and its Begin is STALE. No attempt has run, so the room
must stay listed.

With --live, the step has not died and its call is under way. The refused Begin, which has takeover, must not
fence it. The control leaves the old yes out."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain


def scenario(api):
    approvals = []
    for _ in range(2):
        asking = api.begin("trip", "book")
        approvals.append(api.must("PauseTurn", attempt=asking, key="chat")["turn"])
        api.must("Release", attempt=asking)
    live = "--live" in sys.argv
    step = api.must(
        "Begin", task="trip", step="book", attempt_id="yes", lease_ms=60_000 if live else 2000, approval=approvals[1]
    )["attempt"]
    room = (api.grant if live else api.make)(step, plain.intent("lodging"), 300)
    before = plain.lab.eventually(lambda: api.listed("trip"), "the listing", 20)
    if not plain.CONTROL:
        assert plain.gist(api.try_begin("trip", "book", takeover=live, approval=approvals[0])) == "STALE"
    after = api.listed("trip")
    commit = plain.gist(api.ask("Commit", attempt=step, token=room))
    return after != before, f"open before: {before}; after: {after}; the step's Commit is {commit}"


plain.main(scenario)
