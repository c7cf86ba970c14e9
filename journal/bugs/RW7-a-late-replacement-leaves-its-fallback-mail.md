# RW7: a replacement that is made late leaves its fallback mail

Status: open.

The exhaustive check found it. A step replaces a room, and is declined, so no room stands. A mail with `after` the room is UNMET, so the step sends another mail in that slot, and dies.
The hotel relents. The retry gets the room, is told UNMET again, is handed the second mail, and finishes.

Nothing is made twice or lost. But the room stands, only the mail for "no room" has gone, and nothing is listed. No run without a failure ends so.

**A wrong cure.** A judge that also runs the program with the replacement asked for twice accepts all such runs. A second reader, a model, found it less strict, so it was not taken.

**Likely fixes.** Give the decline again once a later call was refused for it and the step went on. Or list the room.

**Test.** It fails on 4 of 30,646 runs, and is not in CI:

    go test ./internal/server/ledger -run ExhaustiveRetryAfterAProviderRelents/plain -every.menu -every.calls 3
