# FC11: large payloads slow a node that has just started

Status: not a bug.

An independent review (a model) saw it in d979f05. Beside 1,000 callers with payloads of 1 MiB, others waited 1.4 s while the heap first touched its pages, and later 78 ms.

As far as is known it is only slow: the work ends, and no answer is wrong. So nothing was changed for it, and it was not run again.
