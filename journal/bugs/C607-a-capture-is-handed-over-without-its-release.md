# C607: a capture is handed over without its release

Status: fixed.

A model tester found it on real nodes. A retry that added `releases_rest` finished with 200 held.

**Cause.** Two captures were compared by amount and currency alone.

**Fix.** It is DIFFERS while something is held, unless the first was recorded from outside.

**Test.** `retrace.txt` among the ledger's scenarios.
