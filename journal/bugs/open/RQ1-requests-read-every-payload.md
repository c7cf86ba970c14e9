# RQ1: requests read every payload that they name

Status: fixed, but for what 0.7.0 stored.

A model found it by reading. A claim that needed 1,000 effects read all their requests and receipts on the loop, up to 2 GiB.
So did a `Finish` that named them, a retry that inherited them, and a `Settle` of them.

**Cause.** A fact was read with its payload, and a `Settle` cut each answer to its share only after making it.

**Fix.** A large chunk's facts are also stored without payloads. See [the design](../../answers-have-one-owner.md#costs-that-multiply). Chunks that 0.7.0 saved are still read whole.

**Test.** `TestARequestReadsOnlyThePayloadsThatItShows`. Each request read 250 MiB or more without the fix, and the claim reads 16 with it.
`TestKnownRQ1ARequestReadsFewOfThePayloadsThatAnEarlierReleaseStored` shows the rest. Adding the records later would take a pass over all old chunks, which has not been tried.
