# GS2: Keep drops a second, different call in Go

Status: fixed.

One attempt asked for two mails in one slot, with `Keep`. The second was handed the first's receipt, and the step finished with nothing listed.

**Fix.** One effect answers one call of an attempt. A different call is `ErrDiffers`, in a retry and in a batch too. A model's calls are exempt, since it is told what was kept.

**Test.** `oneEffectAnswersOneCallOfAnAttempt` in client, and `keeping.txt` of the conformance scenarios.
