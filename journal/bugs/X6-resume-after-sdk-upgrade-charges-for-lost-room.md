# X6: a graph that the last SDK paused pays for a room that has gone

Status: fixed.

A tester (a model) found it in 4eab22e, by upgrading the SDK during a pause. The resumed LangGraph run charged for a room that had
been cancelled or had ended, and finished. The old SDK refused both.

A resume goes by the view that was saved with its checkpoint. Old checkpoints have none, so the run took the fresh view of its own
`Begin`, and had missed nothing. The old SDK's own test of the remembered effects had been removed.

With no view, the SDK now tests that each remembered effect still stands, or was changed by the run itself. Otherwise it raises `Undone`.
Giving the run the step's oldest view would not do: the ledger has no log of the changes made before level 2.

Test: `test_a_graph_that_was_paused_with_no_view_goes_on_only_if_its_room_stands` in `sdk/python/tests/test_langgraph_resumes.py`.
It costs such a resume one read, and a write for each remembered effect that the step did not make.
