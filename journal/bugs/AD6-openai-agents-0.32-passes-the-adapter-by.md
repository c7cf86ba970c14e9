# AD6: openai-agents 0.32 passes the adapter by

Status: fixed.

Two tests failed on that release, safely: a model's reused call id was no longer renewed. The extra allowed any release below 1.

**Cause.** The adapter replaced a function in a module that no longer calls it.

**Fix.** It is replaced in every module that has imported it. Each extra takes only tested versions, and CI pins the newest.
