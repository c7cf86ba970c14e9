# O613: a reconciled capture stops its step

Status: fixed.

A model tester found it. A capture with `releases_rest` has two lines on a statement. After `reconcile --apply`, every retry of its step was DRIFT.

**Cause.** The release became a call of that step, which no retry makes.

**Fix.** An imported release belongs to no step. One that asks for it is handed it by its key.

**Tests.** `TestAnImportedReleaseMayHaveBeenPartOfACapture` and `test/finds/operator/reconciled_capture_stops_its_step.py`.
