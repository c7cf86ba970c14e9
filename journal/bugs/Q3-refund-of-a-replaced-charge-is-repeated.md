# Q3: a refund is made again on the charge that replaced its base

Status: fixed.

An independent tester, a model, found it. A step refunded 50, changed the hotel and replaced the charge. Its retry refunded the new charge.

Repeats were looked for only among the parts of the effect that stands. `carried.go` now also looks at the effects that the step replaced by it. Matching all
of those would be wrong: a retry that books another room must add its night again. So an old amendment is a repeat until the retry has repeated the replacement, and
after that only if it is a refund that the new charge honours.

`internal/server/ledger/testdata/scenarios/retried_changes.txt` shows it, and failed before the fix. The repeat is handed a claim that is COMPENSATED, with `amended_to`. A retry that amends an inherited
replacement before it has claimed or kept it, in the very words of an amendment of the old effect, is taken for a repeat.
