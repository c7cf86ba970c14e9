# MO7: a stored name can gain a twin

Status: fixed.

A task whose name is not in NFC was begun before level 7, or was imported. The same job came again with its name in NFC, which was a new task, and paid again.

**Cause.** The two names hash to different partitions, and the one that is asked had no record of the other.

**Fix.** The NFC form is reserved, as a closed task whose refusal says which name to send. An import does that at once. For older tasks, each partition's leader goes through the stored names once at level 7.
A new task reads nothing more than it did.

| Option | Why not |
| --- | --- |
| Look for the decomposed name when a task is begun | Each new task with an accent would wait for a second partition, and a name may have many spellings. |
| A command for the operator | It is unsafe until somebody runs it. |
| Note the end of the walk in the hold's record | Each change of that makes the leader build its leases and chores again. It rides in the record of the time served. |

A twin may be there first: it was begun before the walk came to its name, or 0.8.0 let it in. If it has made no call, it is closed in the same way. Otherwise it is listed as TWIN, and its history has the other name.

**Limit.** Two tasks that 0.8.0 let in, neither of them in NFC, are not listed.

**Tests.** `TestAReservedNameSaysWhatToSend`, `TestATwinThatCameFirstIsStoppedOrListed`, the roll from 0.8.0 in `test/upgrade`, and `test/finds/admitted/stored_name_gains_a_twin.py` for an import.
