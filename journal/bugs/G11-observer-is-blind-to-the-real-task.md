# G11: observer is blind to the real task

Status: fixed.

An independent tester (a model) found it in d979f05. An observer calls the rerun of a finished step granted.

**Cause.** Each SDK worked a verdict out from the holders of the slot alone. Go and TypeScript also took a closed task for `unjudged`.

**Fix.** The ledger gives the verdict in its answer to the import, by the comparison that it uses for a claim. No state depends on it, so it needs no level.

**Cost.** A leader of 0.3.0 records the call but gives no verdict, so that is `unjudged`. An observer's own finish is still not recorded: it would keep a protected retry from running.

Tests: "the calls of a step that has finished are recorded, but not as granted" in `test/conformance/scenarios/observe_only.txt`, `TestARepeatOfAnObservedImportGetsTheSameVerdict`, and one of a closed task in each SDK.
