# C21: a corrected room turns an amendment into a refund

Status: fixed.

A tester (a model) found it while trying to break the fix of [C2](C2-late-total-is-taken-for-a-refund.md), which caused it. A room of 180 was priced at 60.

**Cause.** Today's price counted only for a claim that was not unfounded, and an amendment can be so from its grant. It now counts until the claim itself loses a base.

**Test.** `late_words.txt` in `internal/server/ledger/testdata/scenarios`.
