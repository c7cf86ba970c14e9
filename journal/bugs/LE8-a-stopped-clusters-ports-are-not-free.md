# LE8: a stopped cluster's ports are not free

Status: fixed.

`TestALocalClusterResumesAfterARemoval` failed once: it stopped a cluster, and could not reserve the same ports again. A parallel test was starting a program, whose child holds every socket of the process until its exec.

**Fix.** A reservation of given ports tries for a second.

**Test.** `TestPortsCanBeTakenAgainWhileOtherProgramsStart` failed three times of three without it.
