# FE13: A job that is added again is fenced by its old rank

Status: open.

An independent review (a model) found it in d979f05. A queue's attempt count starts over when a job is added again. Used as `rank`, it is FENCED until it passes the old
count, and `intentledger fence` does not help. The SDKs' pages now say to use the time of the try, which is only a warning.

No fix was tried. The ledger cannot tell that job from a late first try, so it would need an operator's word to forget a step's ranks.

[job_added_again_is_fenced_by_its_rank.py](../../test/known/finds/admitted/job_added_again_is_fenced_by_its_rank.py) shows it on real nodes. It passes if the count goes
on.
