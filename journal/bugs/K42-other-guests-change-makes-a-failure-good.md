# K42: another guest's amendment or cancel makes a failed one good

Status: fixed.

A tester (a model) found it in 5cb80ac. Ann's upgrade was declined and Bob's was made. Ann was then charged for the upgrade. Cancels did the same.

A failed amendment was remembered by its kind, and a failed cancel by its tool. An amendment is now remembered by its tool and its target's slot, and a cancel by its arguments.
A call that named no effect is made good by its exact repeat, or by a change of the only effect that its tool can name.

Cost: a model that mistypes an id among several effects, and corrects it, must cite `despite` once.

Tests: "another guest's change does not make it good" and "nor another guest's cancel" of `TestAFailureCountsUntilTheModelHasReadIt` in `test/mcp/unread_test.go`.
