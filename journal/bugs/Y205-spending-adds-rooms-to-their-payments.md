# Y205: spending adds rooms to their payments

Status: fixed.

A model tester found it. A room of 300 and its payment are at one provider, and 80 is refunded. Spending says Paid 520. With an erased task the page warns, but the totals file has the short figure with no mark, and it names no period.

**What is right.** Kinds stay apart, and the file says what it covers.

**Cause.** Totals were by provider and currency alone.

**Fix.** They are by kind too, in the API, the command and the page. A file of totals has its period and what it leaves out.

**Test.** `test/console/figures.test.js`, in a browser.
