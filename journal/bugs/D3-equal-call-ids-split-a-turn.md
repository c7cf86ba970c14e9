# D3: equal call ids split a turn

Status: fixed.

An independent tester (a model) found it in d979f05. Two calls with one id were not one turn, so a charge went beside a refused room.

The tester's script was right on 4eab22e, which rewrote that code; see [the shared causes](causes.md). Nobody has yet traced which change mended it, or
checked that a test in the project would fail without that.
