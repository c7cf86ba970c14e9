# TB2: a retry is not given the refusal that an account gave its step

Status: fixed.

A model tester's generated programs found it on real nodes. A step booked the Inn, was refused a suite by its card's limit, took the Ritz, and died.
Its retry was STALE at the suite, and could then cancel and book again what stood. If the card had room by then, the suite's claim cancelled the Ritz.

**Cause.** The call book entered a budget's refusal, but not an account's. The exhaustive check has no accounts.

**Fix.** An account's final refusal is entered like any other.

**Test.** `TestARetryGetsTheRefusalThatAnAccountGaveItsStep`.
