# Y206: the count of duplicates is wrong

Status: fixed.

A model tester found it. "Duplicates prevented" is 0 after three steps ask for one room, or a retry is refused as DIFFERS. It is 1 after a resumed approval.

**What is right.** It counts what its label says.

**Cause.** The figure counts ACCOUNTED facts. A refusal writes nothing, so it cannot be counted afterwards.

**Fix.** At first only the label changed. Now the ledger [notes each duplicate that it prevents](../prevented-duplicates.md).

**Test.** `test/console/finance.test.js`, in a browser.
