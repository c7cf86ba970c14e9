# S204: retention waits behind young tasks

Status: fixed.

A tester (a model) found it. After a mended history file, or a rebuild that followed an upgrade, due tasks stayed for a whole period more.

**Cause.** The walk took the order of writing for the order of age, and waited at the first young task.

**Fix.** From there it also looks ahead to the end, once for each new start. That reads all histories about daily, at the pace of retention.

**Test.** `TestOldTasksAmongYoungOnesArePreviewedAndErasedAfterARestore`.
