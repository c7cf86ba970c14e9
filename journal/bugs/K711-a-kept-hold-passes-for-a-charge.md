# K711: a kept hold passes for a charge

Status: fixed.

A model tester found it on real nodes. In Python and TypeScript, a retry's charge with `keep_or_swap` was handed its step's hold. The step finished with nothing paid.

**Cause.** They told the ledger only that an effect was kept. Go also tells of the call that failed.

**Fix.** A charge that is handed a sale with money held goes to the Finish as failed. The ledger takes no mere hold for it.

**Test.** `test_a_kept_hold_is_no_charge_until_it_is_captured`, and "a kept hold is no charge" in `approvals.test.ts`.
