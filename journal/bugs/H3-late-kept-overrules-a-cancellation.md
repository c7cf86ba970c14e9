# H3: a late copy of a manual KEPT overrules a cancellation

Status: fixed.

An independent tester (a model) found it. A person accepted an unfounded charge with KEPT. A step later cancelled the charge, and a copy of that `Settle` arrived. It counted as
the provider's refusal, the worker's CANCELLED was ignored, and a refunded charge stood for good.

**Cause.** A manual finding took whichever meaning fitted the claim when it arrived. KEPT has four. The only guard compared it with the claim's last fact.

**Fix** (`ledger/byhand.go`). There are three parts, since released callers cannot name anything.

- A finding may give the `version` of the claim that its author saw, and is ignored if that has changed. The console always does, and `settle` does with `--state`.
- A claim keeps a chain of its manual findings, each with a hash. One without a version is ignored if it is in the chain.
- A manual KEPT only drops a cancellation, so a worker's CANCELLED still counts afterwards. The effect is then listed as lost.

**Test.** The first five cases of `internal/server/ledger/testdata/scenarios/late.txt`.

**Wrong guesses.** Naming the state and the loose ends would let a late finding accept a second loose end of the same kind, so it names a version. A version
that changed with every fact would have refused people whenever a leader logged how long a claim had been in doubt. Letting a worker's CANCELLED also
overrule a worker's KEPT went against the released table, and was taken out: that effect is listed as CANCEL_REFUSED anyway.

**Cost.** About 12 bytes for each manual finding, and a few for each later move of that claim. An API caller who means the very same finding twice for one claim must
give a version or another note. A first copy with no version that is delayed still takes the meaning that fits when it arrives. All of this needs level 2.
