# E24: observe-only mode counts another tool's equal call as a repeat

Status: fixed.

A tester (a model) found it while trying to break the fix of [P5](P5-another-tool-is-handed-the-first-ones-effect.md), which caused it. Protection said `differs` there, and the observer `repeat`.

An import carried no tool's name. It now has all that a claim is compared by, and its grant keeps the tool. Go's calls always give their own request, and so name none.

Tests: `test_an_observer_judges_tools_and_decimals_as_protection_does`, and its twin in `tools.test.ts`.
