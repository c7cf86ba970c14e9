# MO7: a stored name can gain a twin

Status: limit.

A task whose name is not in NFC was begun before level 7, or was imported. The same job comes again with its name in NFC, which is a new task, and pays again.

**Cause.** The two names hash to different partitions, and the one that is asked has no record of the other.

**Why it stays.** A name may have many spellings that are not in NFC. Looking even for the decomposed one would add a read at another partition to each new task with an accent, and make it wait for that partition.
No such task can be begun any more, so the case ends with the last old job. Until then, [the manual](../../docs/naming.md#spelling) says to send a name as it comes.

**Test.** `test/finds/admitted/stored_name_gains_a_twin.py`, which is expected to fail.
