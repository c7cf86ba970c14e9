# FB4: patience is spent twice

Status: fixed.

An independent tester (a model) found it in d979f05. An attempt waited out its patience twice for one claim.

Each wait had the whole patience. A claim now uses it up once.

Test: `TestPatienceIsSpentOnceOnAClaim` in `client/patience_test.go`.
