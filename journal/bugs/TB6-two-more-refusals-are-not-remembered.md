# TB6: a retry is not given a group's refusal, or that of a call which names an effect

Status: fixed.

A model tester's generated programs found both on real nodes. A step booked the Inn for Cy, and its batch with the Savoy for Cy was DIFFERS. It caught that, cancelled the Inn, and died. Its retry was granted the batch.
A refused call with `replaces` was judged anew too. The retry was then STALE, and cancelled and made again what stood.

**Cause.** The call book entered no refusal of a group. And a refusal's entry does not keep the effect that its call named, so the retry's token never matched.

**Fix.** The refused member is entered, and its entry answers the whole group. A refusal is matched without the token.

**Test.** The last cases of `groups.txt` and `retrace.txt` among the ledger's scenarios. The exhaustive check has neither groups nor `replaces`.
