# ZA9: a declined spelling hides a second payout

Status: open.

A model tester's attempt was declined a payout to "Rene Roy", and paid "René Roy". Its retry paid the first spelling and kept the second. Both stood, and nothing was listed. The manual forbids `in_loop` on such a fallback.

**Cause.** The retry of an item that was declined passes nothing, or [every other payout of its loop would be listed](../ZA11-a-declined-items-retry-lists-its-whole-loop.md). The two programs send the same requests.

**No fix is known** that the ledger could make from those requests.

**Test.** `test/finds/shared-sales/declined_spelling_hides_a_second_payout.py`.
