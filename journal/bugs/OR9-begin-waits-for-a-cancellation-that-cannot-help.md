# OR9: a Begin waits for a cancellation that cannot help

Status: fixed.

A checker (a model) saw it once in a record of load under faults. A finished step's room had ended at its provider, and an amendment of it was committed afterwards.
While that was being cancelled, the step's `Begin` was UNRESOLVED. It was UNDONE before and after.

**Cause.** The search for effects that are being cancelled followed every amendment, even of an effect that had already ended.

Test: `not_replaced.txt` among the ledger's scenarios.
