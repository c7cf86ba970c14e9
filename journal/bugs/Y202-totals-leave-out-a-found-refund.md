# Y202: totals leave out a found refund

Status: fixed.

A model tester found it. At an opaque provider, park a refund of 8,000 on a charge of 30,000, and settle it as "It happened", with no retry waiting. The trip says Refunded 0 and In doubt 0, and its card still uses 30,000. Spending leaves it out with no warning. So it goes for a capture. The claim is listed as FOUND.

**What is right.** The money counts, or the totals say what they leave out.

**Cause.** A follow-up gets its entry only when it is committed, and "In doubt" counted only rises.

**Fix.** A task's page names each follow-up that its totals leave out, with its amount. `ListSpending` counts the calls that are IN_DOUBT or FOUND, and the page, the command and their files say so. An entry at FOUND was rejected: entries never change, and the sale has not taken the call in.

**Test.** `test/console/figures.test.js`, in a browser. Also `TestSpendingSaysThatACallIsUnsettled`.
