# VD7: every local user is an operator of a keyless node

Status: not a bug.

A model that read the manual and the journal of 0.7.0 listed it. That is what a node without `--certs` is for. It listens only on loopback, and [the manual](../../docs/security.md) begins by saying so.

**Test.** `TestKeylessCluster`.
