# P20: valid price is refused

Status: fixed.

An independent tester (a model) found it in d979f05. The proxy refuses valid prices under `multipleOf`.

**Cause.** The schema library divides binary floats.

**Fix.** Arguments that fail are judged again, by a schema in which each `multipleOf` also accepts their decimal multiples. Dropping the keyword was ruled out: a bad price would reach the upstream, and leave a claim in doubt.

Test: "with a price that is a decimal's multiple" in `test/mcp/exits_test.go`.
