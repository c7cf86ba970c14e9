# G8: TypeScript kit passes an unpaid trip

Status: open.

An independent tester (a model) found it in d979f05. The TypeScript testing kit passes an agent that never pays on a real cluster.

The cause, as the tester read it there: it turns `finish` off. No fix has been tried yet.

Test: `test/known/run.py G8`.
