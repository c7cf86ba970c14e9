# FC9: a burst beside the loss of a rack is slow

Status: not a bug.

An independent review (a model) saw it in d979f05. With its providers overloaded and 87,000 attempts live, the p99 was 3 to 24 s, and orphans waited 48 s, until the load ended.

As far as is known it is only slow: the work ends, and no answer is wrong. So nothing was changed for it, and it was not run again.
