# FE13: A job that is added again is fenced by its old rank

Status: fixed.

An independent review (a model) found it in d979f05. A queue's attempt count starts over when a job is added again. Used as `rank`, it was FENCED until it passed the old
count, and `intentledger fence` did not help.

**Cause.** A step kept its highest rank until it finished.

**Fix.** From level 3 on, an operator's fence of a step's latest attempt, live or not, makes the ledger forget its ranks. It takes a person, because that job's request
is the same as a late first try's, which must be refused.

**Test.** The last two cases of `hanging.txt`.
