# O615: a pending capture and its release wait for each other

Status: fixed.

A model tester found it. Neither line was recorded, and the retry was granted a second capture. It came with the fix of O610.

**Cause.** A pending line waited for its sale's final lines, and a release waits for its captures.

**Fix.** A pending line waits for no final one. Whatever it holds up is recorded once it is final.

**Tests.** `TestAPendingCaptureDoesNotWaitForItsRelease` and `test/finds/operator/pending_capture_and_its_release_wait_for_each_other.py`.
