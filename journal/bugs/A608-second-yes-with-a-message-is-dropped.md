# A608: a second yes with the same update is dropped

Status: fixed.

A model tester found it. Each yes to a node's two guards came with the same message, and the second was asked for ever.

**Cause.** That of [A605](A605-step-in-a-node-asks-for-ever.md).

**Fix.** That of A605.

**Test.** `test_a_second_guard_takes_its_own_yes`.
