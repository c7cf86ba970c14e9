# O5: ticking one of two claims that share a token settles both

Status: fixed.

An independent tester (a model) imported an effect with another task's token, ticked it, and said that it was undone. The other task's room was recorded as undone too.

**Cause.** The console told claims apart by their tokens alone: in ticks, in all that match, in lists, and in its record of unconfirmed sends.

**Fix.** It names a claim by its task and token. A list's row whose token several waiting claims have is left alone, with the tasks' names.

**Test.** The two tests of claims that "share a token" in `test/console/moved.test.js`.

**Cost.** Checking a list now always reads the whole queue.
