# TE3: a repeat makes another call good

Status: fixed.

A model tester found this on real nodes, in all three SDKs.

An attempt mails "On it", and then "Done" in the same slot, which is `Differs`. It catches that, and asks for "On it" again. The step finished, and "Done" was never sent.

**Cause.** A repeat counted as keeping the effect that was in the way.

**Fix.** An effect that had answered one call before it was in another's way excuses that other call only if the caller keeps it by name.

**Tests.** `test_keep.py` in Python, `loops.test.ts` in TypeScript, and the Go client's tests of `keep`.
