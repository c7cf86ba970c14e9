# U205: one turn hangs the cluster

Status: fixed.

An independent tester (a model) found it in b9761348. A turn on 1,024 long views stuck each leader. The search for its like found a `Finish` that took 14 s, and a quadratic search of spellings.

**Cause.** The views were joined one by one, for each call. The `Finish` walked a chain of amendments for each pair of calls. **Fix.** Views are joined once, in linear time, and nothing is looked up for a pair.

**Test.** `TestNoRequestWithinTheLimitsSticksTheLoopOrFillsMemory`.
