# FA9: claim does not wait for the budget

Status: fixed.

An independent tester (a model) found it in d979f05. A claim was over budget at once, behind a call that was about to be declined.

Such a claim did not wait. It now waits for calls in flight.

Test: `test/model/model_test.go`.
