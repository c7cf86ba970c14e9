# FB2: one good node is slow to bring its peers back

Status: not a bug.

An independent review (a model) saw it in d979f05. Beside an empty node and a stale one, 9 of 12 partitions served only after 11 to 13 s, since catching up is paced.

As far as is known it is only slow: the work ends, and no answer is wrong. So nothing was changed for it, and it was not run again.
