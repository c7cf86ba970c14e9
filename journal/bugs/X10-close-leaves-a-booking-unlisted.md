# X10: a close that cancels leaves a booking unlisted

Status: open.

An independent tester (a model) found it. The hotel's worker had no cancel function. `task close --cancel` counted the room as kept,
said "It is settled" and exited with 0. The room was listed nowhere.

The close lists an effect that it cannot cancel only if a charge needs it.

A fix listed every such effect, and was undone. The ledger cannot tell a room from a mail, so every closed trip that had sent a mail waited
for a person, and its payloads were never erased. That also failed a released conformance scenario. A provider would have to say whether its effects matter.

Test: `test/known/run.py X10`.
