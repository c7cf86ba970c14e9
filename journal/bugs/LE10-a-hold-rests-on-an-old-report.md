# LE10: a partition was held on a report that was long past

Status: fixed. 0.8.0 has the same code.

Seed 15162 of the simulator failed to make progress. A replica that waited to be vouched for heard that node 2 was empty, and then lost touch with it. Node 2 was rebuilt.
A second later node 4 came back with an old disk. The replica counted two losses among three voters, and held the partition for an operator, although nothing had been lost.

**Fix.** A hold rests only on reports of the last half second. With an older one the replica waits to hear from that peer again, as it would if that report had been lost.

A second reader, a model, refused the first form. It did not count that peer as unreported, so a restored replica would have gone on waiting after the peer was removed.

**Test.** `TestAReportOfALossThatIsLongPastBringsNoHold`, and that seed.
