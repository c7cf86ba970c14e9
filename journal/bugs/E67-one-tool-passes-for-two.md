# E67: one tool passes for two

Status: closed. The ledger cannot know, and the API has a way to say it.

In Python an equal retry is refused as Differs if its tool is made anew around another value, such as the name of a fallback model. Nothing is cancelled.

Such a tool cannot be told from a factory's economy and business: this bug's script is [P36](open/P36-tools-that-differ-only-in-data.md)'s with other words, and wants the opposite answer.
So the caller says it, with `protect(name="book")`. [sameness.md](../sameness.md) has the reasoning.

Test: `test_a_tool_that_is_made_anew_for_each_run_is_one_tool_if_it_says_so` in `sdk/python/tests/test_sameness.py`.
