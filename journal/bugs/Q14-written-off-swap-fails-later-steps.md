# Q14: a written-off swap fails later steps

Status: fixed.

An independent tester (a model) found it. A swap's old room could not be cancelled. In Go and TypeScript every later step that asked for the new room failed with KEPT.

**Cause.** They waited for the old effect's cancellation even when they were handed another step's swap.

**Fix.** Only the swap's own step waits, as in Python.

**Test.** "another step is handed a swap's effect, though the old booking could not be cancelled", in test/conformance.

The tester's script no longer reaches that point. Its `settle --outcome kept` left the old room listed and not written off, for a reason that was not traced.
