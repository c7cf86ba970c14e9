# CI8: a test copies a file that Pebble is deleting

Status: fixed. The test was wrong, and the product was not.

CI found it. `TestACopyOfARunningNodesFolderIsNotWitnessed` failed with `open state/OPTIONS-000003: no such file or directory`. It recurred in 4 of 12 processes that each ran it 60 times on three cores.

**Cause.** The test copies a folder just after opening it. Pebble deletes the last run's files in the background, so a file that the copy had listed was gone.

**Fix.** The copy begins again if a file has gone. What the test demands is unchanged. The other tests' copies of a node's folder that I read are of a stopped or frozen node.

**Test.** The same 720 runs pass.
