# U607: the history of a large task breaks off

Status: fixed.

A model tester found it on real nodes. `task history` and `task standing` failed in a task of 60 MB, at any node but its leader.

**Cause.** A leader sheds large answers to another node, and the commands did not ask again.

**Fix.** They ask again for such a page, up to their timeout.

**Test.** `TestAShedPageIsAskedForAgain` and `test/finds/new-limits/history_of_a_large_task_breaks_off.py`.
