# LE5: a second delivery hides a step that was refused as UNDONE

Status: fixed.

Found by reading, before any release, after a run under faults had left one such step's room unlisted. That run kept no history, so this may not have been its cause.
One delivery is refused as UNDONE and acknowledges the job. Another takes the step over, and is released for some other reason. Nothing was listed.

**Cause.** Only the release of the very attempt that was refused counted as a death.

**Fix.** Every release does, until the step is reopened.

Test: `stopped.txt` among the ledger's scenarios.
