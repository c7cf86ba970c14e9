# VA1: a forced promotion leaves two clusters that grant

Status: open. No fix has been tried.

A model that read the manual of 0.7.0 listed it. If the first cluster is only cut off, both grant the same slots.

The standby cannot tell that from a dead cluster. A lease from the standby would stop the first one, but would also stop it whenever the standby is down.

**Test.** `test/finds/admitted/promotion_beside_a_cut_off_cluster.py`.
