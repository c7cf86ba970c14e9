# L2: settle of an amended effect kills a node

Status: fixed.

An independent tester (a model) found it in d979f05. A `Settle` of 100 KB ran a node out of memory.

The tester's script was right on 4eab22e, which rewrote that code; see [the shared causes](causes.md). Nobody has yet traced which change mended it, or
checked that a test in the project would fail without that.
