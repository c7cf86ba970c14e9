# LN2: the manual's key for Prometheus reads customers' payloads

Status: fixed.

The manual of 0.8.0 told users to give Prometheus a reader's key. A model tester read a customer's email with it. To see every provider by name, Prometheus even needed an operator of `*`.

**Cause.** No role was below the reader's.

**Fix.** The role `metrics` reads `/metrics`, and the door refuses it every call and stream. It may have the namespace `*`, so `directory.Operates` now checks the role too.
Otherwise such a key would have counted as the cluster's last operator.

Its number is -1, since roles are compared by number and the stored ones cannot change. A reader with an empty scope was rejected: it still sees task names, subjects and amounts.

Tests: `TestAMetricsKeyReadsOnlyMetrics` and `TestAMetricsKeyOfTheWholeClusterIsNoOperator` in `test/api`.
