# P10: timeout misses a stuck upstream

Status: fixed.

An independent tester (a model) found it in d979f05. The proxy's timeout did not end a call to an upstream that had stopped reading.

The tester's script was right on 4eab22e, which rewrote that code; see [the shared causes](causes.md). Nobody has yet traced which change mended it, or
checked that a test in the project would fail without that.
