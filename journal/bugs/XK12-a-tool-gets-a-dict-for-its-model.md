# XK12: a tool gets a dict in place of its Pydantic model

Status: fixed. Found by a model tester.

Under the Google ADK example, a mail tool that takes a Pydantic model gets a bare dict, and throws. The mail is assumed. A tool that takes `tool_context` is always told "the arguments do not fit".

**Cause.** The hooks make the calls before the framework has parsed their arguments, and did not parse them either.

**Fix.** `_adapter/parsing.py` gives a tool the types of its annotations before anything is claimed, and a call that does not fit stops its turn. `converse` refuses a tool that needs the framework's context.

**Tests.** `test_a_tool_gets_the_types_that_it_names` and `test_a_tool_that_takes_a_frameworks_context_is_refused`.
