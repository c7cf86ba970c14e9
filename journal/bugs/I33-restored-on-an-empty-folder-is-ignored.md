# I33: --restored on an empty folder is ignored

Status: open.

A tester (a model) found it while trying to break the fix of [I7](I7-restored-nodes-wait-for-each-other.md). 0.3.0 had it too. One copy and two empty folders elect nobody, until the empty ones are started again with the flag.

A node that joins with no data does not pass the flag on to its shards. No fix was tried.

Test: `test/known/run.py I33`.
