# U8: No alert while the ledger is held

Status: fixed.

An independent tester, a model, started the nodes with `--restored`. Every `Begin` was refused, and no metric or alert showed it.

A held partition counted as led, and nothing more. There is now a metric `partitions_on_hold`, with an alert that pages. `TestAHoldShowsInTheVitals` and `test/console/alerts_test.yml` show it.
`/readyz` stays 200, since an operator must reach the nodes to reconcile and release.
