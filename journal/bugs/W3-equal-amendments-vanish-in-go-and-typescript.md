# W3: equal amendments vanish in Go and TypeScript

Status: fixed.

An independent tester (a model) found it in d979f05. After a crash, a retry took three equal amendments for one.

**Cause.** The SDK took every equal call for a repeat.

**Fix.** Since 4eab22e the ledger judges repeats for all SDKs, and hands each earlier amendment out once. See [the shared causes](causes.md#guessed-repeats).

**Test.** The first and last cases of `once.txt`. That file fails if `repeatedAmendment` does not ask `mayRepeat`.
