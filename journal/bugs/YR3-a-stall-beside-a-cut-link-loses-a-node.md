# YR3: a short stall beside a cut link loses a node

Status: fixed.

A model tester found it in the fix of [XR3](XR3-rebuilds-go-to-a-full-node.md), before its release. With one link cut for long, each stall of 2.5 s at one end had that node's replicas rebuilt.

**Cause.** The other end reports the node as lost all the time. The directory's leader took any stall as confirmation.

**Fix.** A stall confirms only the node's own report, which it makes after `--repair-after`.

**Test.** `TestAShortStallBesideACutLinkLosesNoNode`.
