# TD3: a declined call spends the yes of a dearer one

Status: fixed.

A model tester found it in all three SDKs. A Visa had a yes to 300, and an Amex in the same slot one to 900. Both were declined. In the retry the Visa's tool gave 900 to `grant.charged`, and that was paid.

**Causes.** The ledger let any dearer yes in the slot cover a call, which is meant for a fallback that nobody was asked about. Python and TypeScript also listed only one call for each slot.

**Fix.** A call with a yes of its own is held to that. A question keeps an earlier call of its slot if that call's guard has passed in this attempt. Otherwise the new call is the old one at a new price, and takes its place.

**Tests.** `test_a_declined_call_cannot_spend_the_yes_of_a_dearer_one_in_its_slot`, and the same in TypeScript's `guards.test.ts` and Go's `approval_test.go`.
