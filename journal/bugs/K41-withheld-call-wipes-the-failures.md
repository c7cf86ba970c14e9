# K41: a withheld call wipes all failures

Status: fixed.

A tester (a model) found it in 5cb80ac. A host ran two calls at a time. The flight was sold out, the room was withheld, and the fare was charged.

The proxy took one overlap for proof that the whole turn had arrived, and forgot the failures. It now forgets them only when the model repeats a withheld call exactly, which one turn has no reason to do.
A call that is withheld, gets no turn or is given up in the line is itself a failure. It does not stop another try at the calls that it was behind, or a corrected turn would be refused.

Cost: a model that changes a withheld call, and does not first put the failure right, must cite `despite` once.

Tests: the first four of `TestAFailureCountsUntilTheModelHasReadIt` in `test/mcp/unread_test.go`.
