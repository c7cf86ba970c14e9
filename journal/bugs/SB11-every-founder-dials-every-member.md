# SB11: Every founder dials every member

Status: fixed.

300 nodes with TLS on one machine did not all serve after `init`, and were short of memory before any load. [More nodes](../more-nodes.md#why-it-never-began) has the figures.

**Cause.** A node that starts compares its directory with its neighbours' copies. It was meant to ask all members only if its own groups gave it no majority in 2 s.
But it counted those from the start of its process, and asked whether it had a majority or not. A founder has usually waited longer than that for `init`.

**Fix.** The time counts from when the node enters the cluster, and a majority ends the search.

A node that restarts still asks every member, in case it has missed a recovery. A restart of all 300 at once has not been tried.

**Test.** `TestAFounderTalksOnlyToTheNodesThatItNeeds`. Without the fix, one of 24 founders talked to all 23 others.
