# Q11: a long session's view jumps to the present

Status: fixed.

A tester (a model) found it in 4eab22e. After 256 calls an MCP session paid for one room, unwarned that another session had added a second.

A view names at most 256 attempts and changes, and a full one was replaced by the present. It now moves up only to the first thing that it lacks, and forgets the oldest
that it names. Forgetting alone would not do: a long session would be told that its own work was news. One jump remains, so that every caller can catch up: a
full view moves to the present in a refusal that shows the most claims that one can.

Tests: `internal/server/ledger/full_view_test.go`. A full view costs a read of up to 1,024 effects, once in 64 calls. A session that lacks something may be refused once over its own old work.
