# VE6: a late copy of a request counts as new

Status: fixed.

A model reviewer found it by reading. A late copy of a refused claim was granted, or cancelled its base. A late `Begin` started an attempt of a reopened step, and fenced the live one.

**Cause.** A refusal left no record, and a finished step forgot its attempt ids.

**Fix.** An attempt notes the `claim_id` and `seq` of up to 10,000 final refusals, at a small write for each. A reopening reads the last 64 attempt ids from the history.

After a refusal that may pass, a client of 0.7.0's protocol may ask again with the very same bytes, and must be granted. So such a refusal is noted only for a claim with `raises_seq`, which the three SDKs set.
That costs a write for each round of a wait, when the round ends. A parked claim is judged many times with one `seq`, so only the judgement that answers it is noted.

**Tests.** `late_copies.txt` among the ledger's scenarios, and `TestALateCopyOfAClaimThatWaitedInVainIsRefused`.

**What no ledger can know.** With no `seq` or no such promise, a late copy has the same bytes as asking again.
