# journal/bugs/O504: reconcile releases a hold before its capture

Status: fixed.

A model tester found it on real nodes. The capture's line was pending, so the release ended the whole hold. A second payment was then granted.

**Cause.** A line with no fix held nothing up.

**Fix.** A release waits for its sale's captures.

**Test.** `TestAReleaseWaitsForItsHoldsCapture`.
