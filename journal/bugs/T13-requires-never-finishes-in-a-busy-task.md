# T13: requires never finishes in a busy task

Status: fixed.

An independent tester (a model) found it in d979f05. A TypeScript step with `requires` read a busy task without end.

The tester's script was right on 4eab22e, which rewrote that code; see [the shared causes](causes.md).
The ledger now judges `requires` in the Finish, so the SDK reads nothing. "a step's requirements cost no read, which a busy task could keep from ending" fails if it does.
