# G14: observer ignores what was charged

Status: fixed.

An independent tester (a model) found it in d979f05. An observer's budget leaves out what was really charged.

**Cause.** Budgets were not judged at all.

**Fix.** As for [G11](G11-observer-is-blind-to-the-real-task.md). The import carries the amount that the call would have claimed, which must fit beside what earlier calls were charged.

Test: "a budget is judged by what a call claims, and by what earlier ones were charged" in `test/conformance/scenarios/observe_only.txt`.
