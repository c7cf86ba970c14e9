# XN4: the kernel kills a node of `dev` in a container

Status: fixed.

A model tester loaded `intentledger dev` in a container of 2 GiB. The kernel killed a node after about 25 s.

**Cause.** `dev` gave its nodes no `--memory`, so each took four fifths of the container for its own.

**Fix.** Each gets its share.

**Test.** `TestDev`.
