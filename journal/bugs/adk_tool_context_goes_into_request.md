# adk_tool_context_goes_into_request

Status: fixed.

An independent tester (a model) found it in d979f05. A framework's context object went into the stored request, so equal calls differed.

This is one instance of [a shared cause](causes.md#claims-lacked-terms), which has the fix.

Test: `sdk/python/tests/test_injected.py`.
