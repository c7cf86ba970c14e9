# VF2: `TestDev` failed once

Status: as [VC3](open/VC3-a-new-cluster-is-sometimes-slow-to-be-well.md), of which it is a symptom.

A model that read the manual and the journal of 0.7.0 listed it. Just after a founding, one node heard no peer for 1.5 s. It did not recur in 1,381 starts.
