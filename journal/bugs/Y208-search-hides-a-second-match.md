# Y208: search hides a second match

Status: fixed.

A model tester found it. A confirmation number equals another customer's task name. Search opens that task, and says nothing of the other match.

**What is right.** Both matches.

**Cause.** A whole name opened its task before any claim was sought.

**Fix.** The page offers that task at once, and opens it only when the search has found no claim of another.

**Test.** `test/console/figures.test.js`, in a browser.
