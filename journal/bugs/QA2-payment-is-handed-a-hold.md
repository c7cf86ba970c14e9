# QA2: a payment with no purpose is handed a hold

Status: fixed.

An independent tester (a model) found it. One tool holds 300 on a card. Another charges 300 with the same request, and states no purpose.
It was handed the hold, so its step finished with nothing paid and nothing listed.

**Cause.** A call with no purpose passed for a repeat of any call that opens a sale, so that a program can gain its purposes in the middle of a task.

**Fix.** Such a call is a booking or a charge, so it now differs from a hold, as a stated charge does.

**Test.** The last transcript of `handed_parts.txt` in the ledger's scenarios.
