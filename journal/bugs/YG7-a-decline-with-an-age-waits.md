# YG7: a decline with an `Age` waits for a person

Status: fixed.

A model tester broke the first fix of [XG23](XG23-a-miss-from-a-cache-frees-a-slot.md) with a 422 that had `Age: 1`, as CDNs add to slow answers.

**Cause.** The rule for searches was applied to calls too.

**Fix.** It is for searches alone.

**Test.** `TestAMissFromACacheProvesNothing`.
