# Q13: performing again refunds twice

Status: fixed.

An independent tester (a model) found it. A retry repeated its refund, the answer was lost, and `Perform` ended at its deadline. The same effect was performed again, and refunded again.

**Cause.** The unanswered claim had used up the repeat. Under a new claim id the next one was a second, equal amendment. The ledger cannot tell those two apart.

**Fix.** In all three SDKs an attempt keeps the id of an amendment that went unanswered, and gives it to its next equal one. It takes a new id if that one's grant was given back.
A withdrawal now keeps an amendment's base, so that no grant without one can be found under the id. A replacement or a swap that names its base keeps no id, and was not examined.

**Test.** `unanswered.txt` in test/conformance.
