# YG11: slow tools take all the room for answers

Status: fixed.

A model tester broke the first fix of [XG17](XG17-large-answers-have-no-bound.md). 130 MCP calls streamed 40 KB of logs each, and a REST answer then found no room and fell in doubt.

**Cause.** A stream held room for its whole life, also for events that had been passed on.

**Fix.** Each event is metered by itself.

**Test.** `TestAToolsLogsTakeNoRoomFromItsAnswer`.
