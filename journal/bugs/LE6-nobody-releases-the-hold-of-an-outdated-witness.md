# LE6: nobody releases the hold of an outdated witness

Status: fixed.

Seed 35000000223 ended held. A node had been started on an old disk without its witness, and had caught up. At a later start it had the witness again, which still told of the writes that the disk had once lost.
A second node's disk was really old just then, so the group took most of its disks for old, and held its partition.

**Cause.** The hold is right: the node cannot tell that loss from a new one. But the simulator had no operator who read its warning.

**Fix.** One releases holds once such a witness has contradicted a sound disk. Any later hold of that run is released too, as after the other operators. In every other seed a needless hold still fails. A model that did not write the change has read it. The server is unchanged.

**Test.** That seed, in the commit "Describe seats and eager rounds", fails without this change and passes with it. Later commits give it another schedule.
