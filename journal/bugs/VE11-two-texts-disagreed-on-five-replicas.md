# VE11: two texts disagreed on five replicas

Status: fixed.

The project's journal admitted this, and a model that read it listed it. The manual said that five replicas serve through a reboot beside a dead node, and J14's file that they do not help.

The manual is right, since the three others are a majority. The rebooted node still waits, so five do not help once all have lost power.

Test: `TestFiveReplicasServeThroughARebootBesideADeadNode`.
