# I10: `status` at a removed node advises `init`

Status: fixed.

An independent tester (a model) ran `status` at a removed node. It said "No cluster yet", and to run `init`.

**Cause.** The command took any node with no cluster for a new one, though the answer marks a removed one.

**Fix.** It says that the node has been removed, and to ask another.

**Test.** `TestStatusAtARemovedNodeDoesNotAdviseInit`.
