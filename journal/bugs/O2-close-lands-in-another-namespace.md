# O2: the console closes the task of that name in another namespace

Status: fixed.

An independent tester (a model) chose another namespace while the node was slow, and closed the task that was still on the screen. The new namespace's task of that name was cancelled.

**Cause.** The chosen namespace was a global, which each call read when it was sent. Fencing and settling did the same.

**Fix.** The global is gone. Each page gets calls that are bound to its namespace, and its dialogs name that namespace.

**Test.** "a page that stays while another namespace's loads acts in its own" in `test/console/keys.test.js`.
