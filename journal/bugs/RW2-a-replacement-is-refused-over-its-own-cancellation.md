# RW2: a replacement is refused over its own cancellation

Status: fixed.

It was the model's seed 14896. A step amended a room, and then replaced it by its first token, with `if_differs` set to replace. That began the cancellation. The claim's next copy was CONFLICT, so a client could give up with no room.

**Cause.** The room's successor was its own amendment, which was being cancelled, and so passed for another's successor. The dispute in that seed had nothing to do with it.

**Fix.** The claim waits for that cancellation.

**Test.** `replace.txt` among the ledger's scenarios. Its last case closes another lead: a replacement that is voided with its attempt does keep its share of the budget.
