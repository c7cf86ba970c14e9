# T11: charge beside a second room in one slot

Status: fixed.

An independent tester (a model) found it in d979f05. A Vercel turn paid for two rooms in one slot, of which one was refused.

The tester's script was right on 4eab22e, which rewrote that code; see [the shared causes](causes.md).
A turn is now judged by the ledger, where two requests for one slot conflict. The second scenario of `turns.txt` fails if they are taken for one call.
