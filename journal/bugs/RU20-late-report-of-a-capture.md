# RU20: late report of a capture

Status: fixed.

An independent tester (a model) found it. A late report of a capture by hand is CONFLICT if the hold was cancelled before it was ever committed.

**Cause.** `partMadeOutside` takes such a report only for a sale that was committed.

It is now taken as for any sale that has gone, which is listed.

Test: `failed_while_found.txt` among the ledger's scenarios.
