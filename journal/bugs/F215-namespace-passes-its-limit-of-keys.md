# F215: namespace passes its limit of keys

Status: fixed.

An independent tester (a model) found it in b9761348. Keys that were asked for at once passed the limit.

**Cause.** Only the front door counted. **Fix.** The directory counts too.

**Test.** `TestKeysThatAreAskedForAtOnceStopAtTheLimit`.
