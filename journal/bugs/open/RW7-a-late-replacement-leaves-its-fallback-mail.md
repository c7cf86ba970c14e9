# RW7: a room that is made late leaves its fallback mail

Status: fixed for a replacement, and open for a first booking.

The exhaustive check found it. A step replaces a room, and is declined, so no room stands. A mail with `after` the room is UNMET, so the step sends another mail in that slot, and dies.
The hotel relents. The retry got the room, was told UNMET again, was handed the second mail, and finished. Nothing was made twice or lost, but no run without a failure ends so.

**Fix.** The replacement is declined again once a later call was refused for its order, and another has taken that call's slot. The book does not say what that call had to come after, so the two may be unrelated.

**A wrong cure.** A judge that also runs the program with the replacement asked for twice accepts all such runs. A second reader, a model, found it less strict, so it was not taken.

**Left.** A declined first booking is still made late. That passes as a call in a later place, unless a charge that needs the room is made late too. The same fix would stop every declined call before such a mail.

**Test.** At three calls 4 of 30,646 runs failed, and now none. At four calls 4 of 602,732 still do. Neither is in CI:

    go test ./internal/server/ledger -run ExhaustiveRetryAfterAProviderRelents/plain -every.menu -every.calls 4
