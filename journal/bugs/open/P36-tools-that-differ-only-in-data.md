# P36: tools that differ only in data pass for each other

Status: fixed, apart from a choice in a global.

Two tools with one name and equal arguments counted as one call if they differed only in data that they closed over, such as a dict.

**Fix.** Such a tool is refused when it is defined, until it has a `request` or a `name`. See [stated requests](../../stated-requests.md).

**Limit.** A tool that reads its choice from a global, or whose `request` or `name` is untrue, sends the ledger the same bytes for both choices. Only making the call would show the difference.
`test/finds/clients/what_a_caller_leaves_unsaid.py P36` shows it.

Tests: `test_a_tool_that_may_hide_a_choice_is_refused_as_it_is_defined` and the two after it, in `sdk/python/tests/test_sameness.py`.
