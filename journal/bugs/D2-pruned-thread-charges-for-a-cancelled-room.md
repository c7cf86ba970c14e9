# D2: pruned thread charges for a cancelled room

Status: fixed.

An independent tester (a model) found it in d979f05. A LangGraph thread with only its last checkpoint paid for a cancelled room.

**Cause.** The adapter tested only the calls that it could find by walking the stored checkpoints.

**Fix.** Since 4eab22e the ledger itself refuses a step whose effect another has changed, whatever the graph remembers. See [the shared causes](causes.md#the-last-change-to-arrive-won).

**Test.** `test_a_graph_that_cannot_show_its_past_does_not_go_on_without_its_room`, which fails without `undoneBy`.
