# K130: a charge that went with its room is forgotten, if nothing ties it to the next room

Status: fixed.

A tester (a model) found it with random changes of hotel, in about one trip of fifty. A charge that needed its room by token was not listed when the room was swapped.
A step that gave up a lost room and booked another lost the old charge's refunds. A Finish with `leave_unfounded` did without the charge that it meant to leave to a payment step.

**Cause.** A token named one effect, and the flags that remembered a cancelled charge were cleared once nothing was listed.

**Fix.** A token follows its effect's lineage, and a charge stays wanted until somebody chooses to do without it. A room with a new charge of its own is left out, which avoids
[K122](K122-paid-swap-is-listed-as-unpaid.md). See [lineages.md](../lineages.md). The report's third way, a failed refund that stays in `refunded`, is a matter of stated refunds: see [K161](K161-failed-addition-is-taken-for-a-refund.md).

Test: `lineages.txt` among the ledger's scenarios.
