"""One step cancels Ann's room. A later step is to drop Ann and book Bob, for other nights. Its cancel succeeds,
since the room has gone. Bob's room is no successor of Ann's, and must be granted, at least to a retry.

In the control the later step is the first to cancel."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain


def scenario(api):
    book = api.begin("trip", "book")
    ann = api.make(book, plain.intent("lodging", "ann", (1, 3)), 300)
    api.must("Finish", attempt=book)
    drop = api.begin("trip", "regroup" if plain.CONTROL else "drop-ann")
    api.resolve(drop, ann, "CANCEL")
    api.settle(api.chore(), "CANCELLED")
    api.must("Release" if plain.CONTROL else "Finish", attempt=drop)
    answers = []
    while len(answers) < 3 and "granted" not in answers:
        regroup = api.begin("trip", "regroup")
        assert plain.gist(api.resolve(regroup, ann, "CANCEL")) == "ok"
        answers.append(plain.gist(api.claim(regroup, plain.intent("lodging", "bob", (10, 12)), 200)))
    return "granted" not in answers, f"Bob's room was {answers}"


plain.main(scenario)
