# KU11: ids that differ only in case are one refund

Status: open in part, as the last paragraph says. Before that: fixed.

A reviewer (a model) found it in 0.6.0. A refund for the subject `re_Ab` was handed the equal refund of `re_aB`, and was never made. And a name with both `'` and `´` could get two slots.

**Fix.** An equal call whose names were spelled otherwise now differs. Only a retry may respell its own call, once, since a model may write `Ann` and then `ann`. Every mix of the two signs is looked up, for up to four apostrophes.

**What is left.** A retry that makes two such refunds in the other order is handed the first for the second. Its other call is then DIFFERS, so the step does not finish.

Test: `spelled.txt` among the ledger's scenarios.

**Still open.** A refund is handed another's receipt, and the step then cannot finish. The trigger: Two ids differ only in case, and the retry sends them in the other order. It has no failing test yet.
