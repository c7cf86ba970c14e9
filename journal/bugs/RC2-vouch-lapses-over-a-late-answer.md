# RC2: a vouch lapses on a starved machine, with no second process

Status: narrowed. The rest is a limit.

A tester (a model) saw it once. The simulator confirms it. A rebooted node proposes a start's number, a peer stores it, and that peer's answer comes only after the vouch. The vouch has withdrawn the number, so it looks like another process's.

**Wrong guess.** I let a replica recognize its own withdrawn number, and take it back. That seemed the same as an answer that had come in time. `TestAVouchForAnOldProcessLapses` failed at once, with two histories:
the peer keeps only the highest number, so an old process's proposal hides its successor's start. The lapse is what is safe.

**Narrowed.** `vouch` now first waits, for up to half its timeout, until the peers that are up have answered the node. If it lapses all the same, a second `vouch` works, and nothing is lost.

Tests: `TestAVouchThatLapsesOverALateAnswerCanBeRepeated` and `TestAVouchWaitsOnlyForPeersThatAreUp`.
