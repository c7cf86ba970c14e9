# CO2: a refusal in a task's history names no key

Status: fixed before its release.

The simulator found it. Every event names the key that caused it, and the new event for a refused claim named none.

**Cause.** That event is stored as a note, and notes were bookkeeping, which has no author.

**Fix.** A note of a refusal stores its author.

**Test.** `TestSeedsWithKeys`, and seed 13000000069.
