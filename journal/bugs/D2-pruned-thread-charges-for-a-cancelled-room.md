# D2: pruned thread charges for a cancelled room

Status: fixed.

An independent tester (a model) found it in d979f05. A LangGraph thread with only its last checkpoint paid for a cancelled room.

The tester's script was right on 4eab22e, which rewrote that code; see [the shared causes](causes.md). Nobody has yet traced which change mended it, or
checked that a test in the project would fail without that.
