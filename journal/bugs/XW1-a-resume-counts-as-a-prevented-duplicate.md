# XW1: a resume counts as a prevented duplicate

Status: fixed. Found by a model tester, in a browser.

One step books a room. A second is handed it, pauses for an approval, and resumes. That counted as two prevented duplicates.

**Cause.** The ledger left a resumed attempt out only if the effect was its own step's.

**Fix.** A resumed attempt is left out, whoever made the effect. Counts that are already stored stay.

**Test.** "a resume is no duplicate, and a retry that keeps another room asked for something else" in `test/console/finance.test.js`.
