# O1: the ticked claims are those of the queue's first draw

Status: fixed.

An independent tester (a model) left the queue open until it had refreshed itself, and ticked three claims. The dialog was for two, in their old states.

**Cause.** A refresh keeps the parts of a page that look the same, and their buttons kept handlers that held the old claims.

**Fix.** `redraw` gives the kept buttons for claims the new handlers.

**Test.** "the ticked claims are those of the latest refresh" in `test/console/moved.test.js`.
