# P36: tools that differ only in data pass for each other

Status: limit. Some of it is fixed, and the end of this file says why the rest cannot be.

Two tools with one name and equal arguments counted as one call if they differed only in numbers or in data that was read at run time, or if the retry's process had not made the first.

**Fix.** In Python a digest of the plain values that a function closes over is part of its tool's name, so it holds across processes. A stated `name` or `request` takes its place.
[sameness.md](../sameness.md) has the options and what each cost.

**Limit.** Data in a list, a dict, a mutable object or a global is not seen, since it also changes between equal calls.

Tests: `test_two_tools_with_one_name_do_not_pass_for_each_other` and `test_two_definitions_with_one_name_do_not_pass_for_each_other` in `sdk/python/tests/test_sameness.py`.

**Narrowed.** Within one attempt, Python now also compares the small dicts, lists and records that two calls carry. The second is refused if one variable names another container, with other contents.
One container that has changed shows nothing, since the first call may have written its log there.
Test: `test_two_calls_of_one_attempt_whose_choice_is_in_a_container_are_not_one`.

**Why the rest stays.** [KU10](KU10-two-calls-with-no-request-count-as-one.md) has the proof, and the attempt that failed.

`test/finds/clients/what_a_caller_leaves_unsaid.py P36` shows what is left.
