# VC5: an interrupted switch needs an operator

Status: fixed, with a limit.

A model reviewer found it by reading the manual of 0.7.0. If `switch` died after the move while no `follow` ran, neither cluster served until an operator acted.

**Cause.** Only those two commands carried the news of the move.

**Fix.** Each node of the first cluster posts it to `/moved` at the standby's addresses, once a second until one takes it. Nodes have no API key, so they show their certificates.
The standby asks for one only in a handshake that offers the protocol `intentledger-node`, and checks both clusters' ids. Such a certificate already lets its holder act as the standby's peer.
The standby could not ask instead, since it knows neither the first cluster's addresses nor a key. Clusters with different authorities, or with no route from the first to the standby, still need a command.

**Limit.** If the first directory loses writes during a switch, that cluster stays sealed. In one run the lost entry was the move, and the standby serves. In another it was the calling off, and the first cluster took more writes.
The disks that are left are the same. To serve again is wrong in the first run, and to open the standby with no hold is wrong in the second.

**Test.** `TestAStandbyOpensThoughNoCommandTellsItOfTheMove`.
