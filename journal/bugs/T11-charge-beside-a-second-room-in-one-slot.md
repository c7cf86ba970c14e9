# T11: charge beside a second room in one slot

Status: fixed.

An independent tester (a model) found it in d979f05. A Vercel turn paid for two rooms in one slot, of which one was refused.

The tester's script was right on 4eab22e, which rewrote that code; see [the shared causes](causes.md). Nobody has yet traced which change mended it, or
checked that a test in the project would fail without that.
