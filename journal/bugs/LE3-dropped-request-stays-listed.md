# LE3: a listing for a dropped request outlives the step's retry

Status: fixed.

The simulator found it in 5 of 1,500 seeds, before any release. A later step's amendment was listed for a step that had lost to it, and retrying that step did not clear it.

**Cause.** A retry looked only at the step's own claims and cancellations.

**Fix.** Its Begin or Finish also clears the claims whose `stopped_step` names it.

Test: `stopped.txt` among the ledger's scenarios.
