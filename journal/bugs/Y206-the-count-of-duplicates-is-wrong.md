# Y206: the count of duplicates is wrong

Status: fixed.

A model tester found it. "Duplicates prevented" is 0 after three steps ask for one room, or a retry is refused as DIFFERS. It is 1 after a resumed approval.

**What is right.** It counts what its label says.

**Cause.** The figure counts ACCOUNTED facts. A refusal writes nothing, so it cannot be counted afterwards.

**Fix.** The label was wrong, and is now "Kept by reruns", on the page, in the command and in their files. The API's field keeps its name, and its comment says what it counts.

**Test.** `test/console/figures.test.js`, in a browser.
