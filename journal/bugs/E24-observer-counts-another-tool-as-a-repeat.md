# E24: observe-only mode counts another tool's equal call as a repeat

Status: open.

A tester (a model) found it while trying to break the fix of [P5](P5-another-tool-is-handed-the-first-ones-effect.md), which caused it. Protection now says `differs` there. Only the count is wrong.

An observer's import carries no tool's name. No fix was tried: it needs that field in `ImportRequest`, and in each SDK's observer.

Test: `test/known/run.py E24`.
