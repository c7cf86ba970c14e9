# U10: Damage that is found at a start raises no alert

Status: fixed.

An independent tester, a model, upgraded a folder with a bad block. `damage_found_total` was 1, and its alert never fired.

`increase` does not see a series that begins above 0. The rule now also fires for a count above 0 whose series is under six hours old. `test/console/alerts_test.yml` shows it.

The cost: a new Prometheus reports old damage once, for six hours.
