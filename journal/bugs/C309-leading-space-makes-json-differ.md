# C309: white space before JSON makes a call differ

Status: open.

A tester (a model) found it in b9761348. A retry sends the same JSON with a line break before it. It differs, so `if_differs` cancels a good room. That breaks the promise C37.

**Cause.** `same_json.go:48` goes by the text's first byte.

Test: `test/finds/core/leading_space_makes_json_differ.py`.
