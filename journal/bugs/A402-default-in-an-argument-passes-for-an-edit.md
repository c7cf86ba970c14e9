# A402: a default in a tool's argument lets a yes to 300 pay 900

Status: fixed.

A model tester found it. A tool's argument is a Pydantic model with a `default_factory`, such as the time. Its quote rises from 300 to 900 during the pause, and the yes pays 900. LangGraph and Pydantic AI. That breaks K91. 0.7.0 does not have it.

**Cause.** `note_arguments` in `_tool_call.py` compares two validations of the same JSON. They differ, so the call counts as edited and is not held to its terms.

**Fix.** Only arguments that are exactly as the model wrote them, or are single values, are compared.

Test: `test/finds/new-approvals/default_in_an_argument_passes_for_an_edit.py`.
