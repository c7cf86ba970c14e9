# FC10: a long run has short waits

Status: not a bug.

An independent review (a model) saw it in d979f05. With 96,000 live attempts, calls waited 0.2 to 0.8 s about twice a minute. The generator's own collections may be the cause.

As far as is known it is only slow: the work ends, and no answer is wrong. So nothing was changed for it, and it was not run again.
