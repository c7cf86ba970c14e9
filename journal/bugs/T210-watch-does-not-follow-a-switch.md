# T210: `watch` does not follow a switch

Status: fixed.

A model tester found it. Plain use. `watch --addr FIRST,STANDBY` exits with 1 at a switch. With the standby first in the list (`--standby-first`) it passes nothing on before the switch. So no order carries a webhook through a move.

**Cause.** A standby and a moved cluster both say that they are ready (internal/server/metrics/metrics.go:90), and commands take the first ready address (internal/tools/apiclient/apiclient.go:72).

**Fix.** `/readyz` says in a header that its cluster is a standby or has moved, and every command prefers the cluster that has the ledger. `watch` waits for a successor that `--addr` may name.
The status stays 200, or a load balancer could neither fill a standby nor let an old cluster send clients on.

Tests: `TestCommandsFindTheLedgerAmongBothClusters` in test/backup.
