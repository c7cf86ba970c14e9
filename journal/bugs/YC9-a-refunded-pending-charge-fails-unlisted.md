# YC9: a pending charge that is refunded and then fails is not listed

Status: fixed.

A model tester cancelled a pending charge of 300, and its cancel function refunded it. The debit then failed. The bank was at -300, and nothing was listed.

**Cause.** A cancelled sale's first part was no longer checked, and word that it had ended changed nothing.

**Fix.** A cancelled charge is checked until it is final, as a capture is. If it ends first, it is listed as CANCEL_UNPROVEN. Only the cancel function's own answer `ended` lists nothing.
Having the cancellation wait until the charge is final was the other option. That would shut the task's gate for days, and let a debit go through that could have been voided.

**Cost.** A cancel function that voids a pending charge and answers `cancelled` gets it listed, once a check or a webhook says that it has ended. It should answer `ended`. If its check finds nothing, it stays pending until a person settles it.

The first fix listed every such charge, as a second model tester showed. The node turned a cancel's ENDED into CANCELLED before the rules saw it, and the gateway, the MCP proxy and Go's `checks.Cancel` could not give that answer.
The node now passes it on. The gateway and the proxy search once just after they cancel a pending charge, and answer `ended` if it has.

**Test.** The last three scenarios in `pending_parts.txt`, and `test/finds/pending/refunded_pending_charge_fails_unlisted.py`.
