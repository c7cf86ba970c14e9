# R3: SDK never leaves a hung node

Status: open.

An independent tester (a model) found it in d979f05. The Go SDK stays with a node whose disk hangs in a read.

The cause, as the tester read it there: the front door sends keep-alives for a stuck shard. No fix has been tried yet.

Test: `test/known/run.py R3`.
