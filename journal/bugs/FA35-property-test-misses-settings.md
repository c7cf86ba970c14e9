# FA35: property test misses settings

Status: fixed.

An independent tester (a model) found it in d979f05. The property test passed with a dropped `SetTask`, and made no whole trips.

It had been loosened. It checks settings again, and a model predicts whole trips.

Test: `test/model/model_test.go`.
