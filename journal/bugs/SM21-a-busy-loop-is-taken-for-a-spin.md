# SM21: the simulator takes a busy loop for one that spins

Status: fixed.

CI found it. Seed 9000001195 failed with "loop 1 of n4 spins".

**Cause.** The check counted every pass that asked for another. For 5.7 s, callers that were refused at once made about 1,200 entries a second, and this follower applied about one in each pass. It was behind, and working.

**Fix.** A pass that applies an entry no longer counts. It does not reset the count either, so a spin under load is still caught. The limit, the workload and the seed are as they were.

A second reader, a model, agreed, and planted three spins, which the check caught. It would miss a loop that feeds itself an entry in every pass.

**Test.** That seed, which is in the range that CI runs.
