# P36: tools that differ only in data pass for each other

Status: open in part, as the last paragraph says. Before that: fixed, with a limit.

Two tools with one name and equal arguments counted as one call if they differed only in numbers or in data that was read at run time, or if the retry's process had not made the first.

**Fix.** In Python a digest of the plain values that a function closes over is part of its tool's name, so it holds across processes. A stated `name` or `request` takes its place.
[sameness.md](../sameness.md) has the options and what each cost.

**Limit.** Data in a list, a dict, a mutable object or a global is not seen, since it also changes between equal calls.

Tests: `test_two_tools_with_one_name_do_not_pass_for_each_other` and `test_two_definitions_with_one_name_do_not_pass_for_each_other` in `sdk/python/tests/test_sameness.py`.

**Still open.** A different call is handed the first one's receipt, and is told "done". The trigger: No `request`, and the choice is in a dict, list, object, global or closure. All three SDKs. It has no failing test yet.
