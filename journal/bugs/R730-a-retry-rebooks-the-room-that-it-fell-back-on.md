# R730: a retry rebooks the room that it fell back on

Status: fixed.

A developer (a model) found it in one of 100,000 fresh seeds of the generated retries, on the rules alone. 0cfdaef1 has it too.
A step asks for one room twice, replaces it by a suite that is declined, and books the first room again. After three crashes, the fourth attempt cancels that room and books it once more. One room stands at the end.

**Cause.** By the transcript, the second request is taken for the later booking of the same room. The suite is then a new call, and replaces it.

**Fix.** The call book has a second ask as a call of its own.

**Test.** Its seed, 11092372, is among those of `TestAGeneratedRetryGetsItsFirstAnswersAndMovesNothing`.
