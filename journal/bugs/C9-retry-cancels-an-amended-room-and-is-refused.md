# C9: a retry cancels its own amended room, and is then refused

Status: fixed.

An independent tester (a model) found it in 0.4.0. A step replaced A by B, amended B and died. Its retry asked to replace A by C. B was cancelled, the claim was then CONFLICT, and no room stood.

**Cause.** A retry that names the original is taken past its own successors that have gone. An amended one did not count as gone, since its last part is what is cancelled. The model had the same mistake.

**Test.** `late_words.txt` in `internal/server/ledger/testdata/scenarios`.
