# Y202: totals leave out a found refund

Status: open. No fix has been tried.

A model tester found it. At an opaque provider, park a refund of 8,000 on a charge of 30,000, and settle it as "It happened", with no retry waiting. The trip says Refunded 0 and In doubt 0, and its card still uses 30,000. Spending leaves it out with no warning. So it goes for a capture. The claim is listed as FOUND.

**What is right.** The money counts, or the totals say what they leave out.

It has no test yet.
