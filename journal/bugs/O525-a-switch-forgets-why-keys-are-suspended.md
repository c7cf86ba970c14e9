# O525: a switch forgets why keys are suspended

Status: fixed.

A model found it by reading. Deadlines and retention stand still while a worker's key waits to be confirmed after a loss. After a planned switch they ran again, though that key still could not pay.

**Cause.** The catalog did not say whether a loss or an operator had suspended a key, so the standby's copy lost that.

**Fix.** `CatalogKey` has the field `doubted`.

**Test.** `TestAStandbyKnowsWhichSuspendedKeysStopDeadlines`. It was not run on real nodes.
