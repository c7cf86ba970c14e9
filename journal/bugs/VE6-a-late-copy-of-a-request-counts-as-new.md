# VE6: a late copy of a request counts as new

Status: fixed, but for a limit.

A model reviewer found it by reading. A late copy of a refused claim was granted, or cancelled its base. A late `Begin` started an attempt of a reopened step, and fenced the live one.

**Cause.** A refusal left no record, and a finished step forgot its attempt ids.

**Fix.** An attempt notes the `claim_id` and `seq` of up to 10,000 final refusals, at a small write for each. A reopening reads the last 64 attempt ids from the history.

**Test.** `late_copies.txt` among the ledger's scenarios.

**The limit.** After a refusal that may pass, or with no `seq`, a client that follows 0.7.0's protocol may ask again with the very same bytes, and must be granted. A late copy is those bytes too.
That proof covers only such clients. One that promised to raise `seq` after every refusal could be protected, but the protocol has no such promise, and none has been tried.
It would take a new field, a write for each round of a wait, and changes to all three SDKs. `test/finds/admitted/late_copy_after_a_passing_refusal.py` shows the limit.
