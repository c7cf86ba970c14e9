# QC3: a retry adds again, after it has met its own replacement

Status: fixed.

An independent tester (a model) found it, by comparing crash-free runs of random steps with their retries. A step kept a charge of 300, added 100, moved the 400 to another card, and died.
Its retry's first call was handed the new charge. The addition was then granted anew, so 500 was paid and nothing was listed.

**Cause.** A follow-up of a replaced sale is a repeat only until the retry has come to the replacement. Any handing of the new sale counted as that.

**Fix.** It does not count if the call cannot be the one that made the replacement: it differs, may only keep, or needs earlier work that the retry has yet to repeat.
Treating the key alone as the repeat was rejected. A retry that repeats only the new hold and then captures would be told "done" of a capture that had gone.

Tests: QC3 in `replay.txt`, among the ledger's scenarios, and the model.
