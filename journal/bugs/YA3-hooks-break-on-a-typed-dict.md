# YA3: the hooks break on a TypedDict

Status: fixed. Found by a model tester.

A TypedDict of typing_extensions ends every run with TypeError, and a date in one of typing stays a string. Also, `pause` refuses a model with `default_factory=uuid4`.

**Cause.** XK12's fix knew only one kind of TypedDict, and parsed no fields. `pause` compared two parses, which had different defaults.

**Fix.** Both kinds are parsed field by field. If two parses differ, the question stores the first, with its defaults. Only skipping the comparison failed: the yes drew another id, and was stale.

**Tests.** `test_parsing_reaches_the_fields_of_a_typed_dict` and `test_a_question_may_leave_out_a_field_whose_default_varies`.
