# QA10: a step that an earlier one has undone leaves its flight unlisted

Status: fixed.

An independent tester (a model) found it. A step booked a flight, and was handed a room that an earlier step then cancelled. It was refused as UNDONE and released, and its flight was not listed.

**Cause.** A release counted as a death only for UNDONE over a later step's work. It now does whenever the step has lost what it counts on.

Test: `stopped.txt` among the ledger's scenarios.
