# M223: an early lapse has a paid trip cancelled

Status: fixed.

A model tester found it on real nodes. Word that a hold had lapsed overtook its capture's commit. The sale was DISPUTED, and its deadline cancelled the trip.

**Cause.** The word ended the whole hold, though a capture was under way. The deadline did not wait for a disputed payment.

**Fix.** The hold remembers the word, and acts on it once the capture is committed or void. A deadline only lists a task whose payment is disputed.

**Test.** `internal/server/ledger/testdata/scenarios/failed_parts.txt`, and `TestSalesAgreeWithTheBank`.
