# Y205: spending adds rooms to their payments

Status: open. No fix has been tried.

A model tester found it. A room of 300 and its payment are at one provider, and 80 is refunded. Spending says Paid 520. With an erased task the page warns, but the totals file has the short figure with no mark, and it names no period.

**What is right.** Kinds stay apart, and the file says what it covers.

It has no test yet.
