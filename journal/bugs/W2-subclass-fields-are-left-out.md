# W2: a subclass's fields are left out of the request

Status: fixed.

An independent tester (a model) found it in d979f05. A transfer to another account was handed the first one's receipt.
[P3](P3-set-in-a-model-makes-a-retry-differ.md) has the cause, the fix, the tests and the cost. Dataclasses inside a model had the same fault.
