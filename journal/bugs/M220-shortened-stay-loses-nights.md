# M220: a shortened stay loses its exclusive nights

Status: fixed.

A model tester found it on real nodes. An `add` below 0 named no subject, and another task was granted its nights.

**Cause.** A part that lowered its sale and had no subject stopped being exclusive.

**Fix.** It is exclusive if its sale is, and so is refused until it names the subject.

**Test.** `TestAStayKeepsItsExclusiveNights` in `internal/server/ledger`.
