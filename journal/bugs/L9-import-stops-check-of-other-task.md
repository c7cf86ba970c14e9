# L9: an import stops the checks of another task

Status: fixed.

An independent tester (a model) imported a token that was in doubt under a misspelt task name. The real claim left `ListWaiting` and got no check, so its retry stayed UNRESOLVED.

That very import is now refused; see [FA30](FA30-import-takes-another-tasks-token.md). But two tasks can still come to share a token, and stored ones may. So the indexes
were mended too: [L10](L10-import-unlists-claim-of-other-namespace.md) has the cause, the fix and the tests.
