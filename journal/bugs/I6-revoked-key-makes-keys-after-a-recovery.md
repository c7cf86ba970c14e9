# I6: a revoked operator's key makes new keys at a node that missed a recovery

Status: fixed.

A tester (a model) found it in 0.3.0. The new keys stayed valid at every node. Its cause, fix and test are those of [I3](I3-returning-node-honours-a-revoked-key.md).
