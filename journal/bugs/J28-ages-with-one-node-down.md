# J28: wrong ages with one node down, and a first-release worker with a wrong clock

Status: fixed.

An independent check (a model) saw the first, and the manual admitted the second.

**Ages.** With one node of three down, a node that started with a wrong clock broke the tie by its own time, and listed claims as 30 hours old. Now pings carry the time that their sender goes by,
and whether two clocks have agreed on it. A node that starts takes such a time. If both have just started, they stamp by the later clock, since a stamp in the future only makes a check search and an erasure
wait. They list ages by the earlier, so a claim may look younger than it is, but never younger than its logged time in doubt. `TestAgesAreRightWithOneNodeDownAndOneClockWrong` failed in all four cases before.

**A worker of 0.1.0.** If its clock was behind by about a key's lifetime, it repeated a call whose key was forgotten, and charged twice. It ignores `age_ms`.
No answer is safe for such a worker, so its polls are refused, with advice. [Old releases](../old-releases.md) says how they are told from others.
`TestAWorkerOfTheFirstReleaseGetsNoChores` failed before.
The real Python SDK of 0.1.0, run against these nodes, raises the refusal from its poll.
