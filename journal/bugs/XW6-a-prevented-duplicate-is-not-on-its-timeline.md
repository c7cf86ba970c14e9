# XW6: a prevented duplicate is not on its task's timeline

Status: fixed. Found by a model tester, in a browser.

The list of prevented duplicates links to a task whose timeline shows nothing of it.

**Cause.** Those notes were no events.

**Fix.** `GetHistory` gives them to a reader that asks with `with_prevented`, as the console does. Other readers get no new kind of event.

**Test.** "each prevented duplicate is counted, and leads to its task" in `finance.test.js`.
