# H8: a close that cancels skips an amendment

Status: fixed.

Two independent testers (models) found it, as H8 and L5. An amendment was in doubt, its base ended, and the task was closed. The amendment was found and adopted, but never cancelled.

**Cause.** The close reached an adopted amendment only through its AMENDED base, and a base that has ended is not AMENDED.

**Fix.** The close cancels such an amendment as soon as it has adopted it (`cancelIfPassed`).

**Test.** "A close cancels an amendment that it finds" in `internal/server/ledger/testdata/scenarios/late.txt`, and `test/model`, which had shared the mistake.
