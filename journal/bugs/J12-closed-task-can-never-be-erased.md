# J12: a task that was closed with no retention can never be erased

Status: fixed.

The developers, who are models, had admitted it in [closing-tasks.md](../closing-tasks.md). The first close stood, and an agent's key could make it.

An operator's close with `shorten_retention` now replaces a longer retention or none. From level 2 it is recorded as a second fact of the kind "closed", which changes only the period.
It takes a field of its own, so that a close without it is answered as before, and so that the front door can ask for an operator. Before level 2 it is CONFLICT.

`TestARetentionOfZeroIsRefusedAndAClosedTaskCanStillBeErased` and `TestOnlyAnOperatorShortensARetention` in test/api show it. The simulator does not send it. The command line and the API have it, and the SDKs do not.
