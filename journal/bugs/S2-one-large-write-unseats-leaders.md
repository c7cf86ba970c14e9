# S2: one large write keeps unseating leaders on slow links

Status: fixed.

An independent tester (a model) journaled one decision of 1 MiB over links of 10 Mbit/s. It had not ended after 60 s, and 360 to 570 terms began.
It now takes under 3 s, with no election.

**Cause.** Heartbeats [waited behind the entry](S1-signs-of-life-wait-behind-data.md). Two more causes lay behind that one.

- A leader whose entry took 2 s to commit stopped serving, and bounced the request.
- Until Raft knows where a follower's log matches, it sends the same entries again at every answer to a heartbeat. With heartbeats
  on their own connection that would have been ten copies a second. It also made seed 91000644 of the simulator flood a link.

**Fix.** A leader waits while a transfer to a follower gets on, and for three times as long as its last commit took. A probe of over 1 KiB goes without its entries.

**Tests.** `TestALargeWriteCrossesSlowLinksOnceAndUnseatsNobody`, `TestALeaderWhoseEveryCommitIsSlowAnswersAllButTheFirst` and
`TestALargeEntryIsNotSentAgainWithEveryProbe`. The simulator's links can now have a bandwidth. Random runs do not use that.

**Cost.** A follower that is behind gets its first entries one round trip later. Small writes still wait behind a large one on the same link.
