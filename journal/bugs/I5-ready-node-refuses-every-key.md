# I5: a node that takes no key says that it is ready

Status: fixed.

A tester (a model) found it in 0.3.0. A secured node was emptied and rebuilt while the directory had no majority. It refused every request, and passed `/readyz?whole`.

Readiness did not look at whether the node had read the directory. A secured node that has not is now unready.

Test: `TestANodeThatTakesNoKeyIsNotReady` in `internal/server/frontend`.
