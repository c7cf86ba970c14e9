# E67: one tool passes for two

Status: open.

A tester (a model) found it while trying to break the fix of [P23](P23-tools-with-one-name-pass-for-each-other.md), which caused it. In Python an equal retry in the same process is refused as Differs,
if its tool is made anew around another string literal or enum, such as the name of a fallback model. Nothing is cancelled, and a `request` ends it.

**No fix is possible** that keeps P23's: such a tool cannot be told from a factory's economy and business. That fix stays, since it prevents a wrong answer.
The case `literal` of `test_two_tools_with_one_name_do_not_pass_for_each_other` is this bug's script with "single" and "suite" for the two models, and wants the opposite answer.
Forgetting a tool once it is garbage would not part them, since a factory's first tool may be gone too.

Two further cases are mended. One function that is protected twice counted as two tools, and a lambda was known by its line, which an edit could give to its neighbour.
Their tests are `test_one_function_that_is_offered_twice_is_one_tool` and `test_a_lambda_that_a_deployment_has_moved_is_the_same_tool`.

Test: `test/known/run.py E67`.
