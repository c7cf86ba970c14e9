# OR3: `keep_or_swap` rebooks its own room

Status: fixed.

A model found it as a new user of 0.6.0. A tool had `if_differs="keep_or_swap"`, and replaced the trip's present room. Three tries of one step booked three hotels, and cancelled two.

**Cause.** A claim that named a base never met the effect in its slot, so `if_differs` was not asked.

**Fix.** KEEP and KEEP_OR_SWAP keep a base that has the claim's slot, and that the attempt still owes. The first build forgot that keeping it ends the owing, so a resent copy of the request replaced the room. The claim's id is now noted.

Test: `not_replaced.txt` among the ledger's scenarios.
