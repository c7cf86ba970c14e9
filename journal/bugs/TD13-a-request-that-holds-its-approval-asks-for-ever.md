# TD13: a request that holds its approval asks for ever

Status: fixed.

A model tester put `as_step(approval=...)` directly above a guarded tool. The tool's default request had all its arguments, and so the approval. Each yes made it another call, which was asked about anew.

**Fix.** The first run with a yes is Invalid, and says to give the tool a `request`. Only Python makes a request from a tool's arguments.

**Test.** `test_a_request_that_holds_its_own_approval_is_refused_with_advice`.
