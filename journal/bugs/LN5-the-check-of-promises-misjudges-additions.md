# LN5: the check of promises misjudges additions

Status: fixed.

Its tours used to amend a charge, and now add to it. Two judges still assumed amendments, and raised 11 false alarms in a million events. One of those failed the test of a rolling upgrade.

| Alarm | What the record showed | The judge now |
| --- | --- | --- |
| "Finish is STALE, though nothing had befallen" | An `add` named an older part with `of`, and so followed another traveller's newer part. An amendment must name the last. | Counts the part that a granted `add` follows as changed, as it does an amendment's base |
| "cancelled unasked" | A step cancelled a charge by its first token, after another step's `add`. By the protocol, any token of a payment cancels the whole sale. | Lets a cancel through an `add`, for a payment only |

Tests: `TestAnAdditionChangesThePartThatItFollows` and `TestACancelGoesThroughAnAdditionOnlyToACharge`.
