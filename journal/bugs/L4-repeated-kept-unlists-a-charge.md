# L4: the repeat of a manual KEPT accepts the loose end that it left

Status: fixed.

An independent tester (a model) found it. A person settled a refund as KEPT, which left the charge listed as unfounded. The same request came again, and took it off the list.

The whole-trip rules had mended the plain repeat, but not one with any other fact in between. The cause and the fix are those of [H3](H3-late-kept-overrules-a-cancellation.md).

**Test.** "Nor does it accept the loose end that it has left" in `internal/server/ledger/testdata/scenarios/late.txt`. The tester's script no longer gets as far as the repeat, since the
ended room is now listed too. A copy that expects that room, and also demands that the charge stays listed, passes.
