# R611: an untried card for a total is told that it was declined

Status: fixed.

A model tester found it on real nodes. It is R607 for a charge that is priced from its needs.

**Cause.** Such a request cannot be compared, and each attempt was told anew.

**Fix.** An attempt that gives up after such an answer, still misled, abandons the book. The next one is judged by what stands.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
