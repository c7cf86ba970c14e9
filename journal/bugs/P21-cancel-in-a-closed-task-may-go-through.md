# P21: cancel in a closed task may go through

Status: fixed.

An independent tester (a model) found it in d979f05. The proxy said that a cancel in a closed task might still go through.

The tester's script was right on 4eab22e, which rewrote that code; see [the shared causes](causes.md). Nobody has yet traced which change mended it, or
checked that a test in the project would fail without that.
