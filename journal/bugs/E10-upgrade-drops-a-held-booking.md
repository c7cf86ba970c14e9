# E10: a booking that 0.2.0 held for an approval is dropped without a word

Status: fixed.

A tester (a model) found it in 0.3.0. A worker of 0.2.0 paused a Vercel turn, and told the model that the booking would be made on approval.
A new worker voided the approval, as it should, but said only "Ask again" of the payment. The card was charged, with no room.

The reader of old pauses discarded the held calls. It now keeps them, and each gets the turn's refusal, so the model hears by name what was not made.
The advice asks for all that is still wanted, which also covers a pause that is not on record at all. Python holds no calls: each one asks for its
own approval, and gets its own refusal. [E9](E9-old-worker-pays-for-an-unbooked-room.md) is the other direction.

Test: "the model hears that a call which release 0.2.0 held for an approval was not made" in `sdk/typescript/test/resumes.test.ts`.
