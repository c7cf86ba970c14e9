# X7: a Temporal approval from before the upgrade pays for another room

Status: fixed.

A tester (a model) found it in 4eab22e. An activity paused under 0.2.0 to ask about 300. After the upgrade the room was swapped, and 900 was charged.

The old SDK journaled nothing at a pause, and no record meant no approval. Now a step's first try journals that it has asked nothing.
A new activity that finds earlier attempts and no record acts on the view `0`, which the ledger reads as that of the step's first `Begin`.

Voiding every such run would have failed workflows that have no approvals and where nothing changed, with an error that is not retried.
The limit is that the ledger has no log of changes from before level 2, so a change made before the upgrade is not noticed, as in 0.2.0.

Tests: the last two in `sdk/python/tests/test_old_pauses.py`, and `TestALostViewIsThatOfItsStepsFirstBegin`. It costs one write for each step. A step that
0.2.0 or plain code began, and whose needs have changed since, fails once as `Stale` though it never paused.
