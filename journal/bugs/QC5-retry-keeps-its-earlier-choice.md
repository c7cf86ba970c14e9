# QC5: a retry goes back to its step's earlier choice, and keeps it

Status: fixed.

An independent tester (a model) found it, as it did [QC3](QC3-retry-adds-again-after-meeting-its-replacement.md). A step was handed a hold, swapped it for a charge with `keep_or_swap`, and died.
Its retry replaced the charge with a hold, as the first call asks. The second call then kept that hold, since it was now the step's own. The step finished with its room unpaid and unlisted.

**Fix.** `keep_or_swap` swaps an effect that the live attempt has put in place of the one that an earlier attempt made for this same call. The retry pays for a needless round at its provider, and ends as a crash-free run does.
Refusing the first call was rejected, since a retry may mean to change back.

Tests: QC5 in `replay.txt`, among the ledger's scenarios, and the model.
