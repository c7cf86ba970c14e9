# T210: `watch` does not follow a switch

Status: open. No fix has been tried.

A model tester found it. Plain use. `watch --addr FIRST,STANDBY` exits with 1 at a switch. With the standby first in the list (`--standby-first`) it passes nothing on before the switch. So no order carries a webhook through a move.

**Cause.** A standby and a moved cluster both say that they are ready (internal/server/metrics/metrics.go:90), and commands take the first ready address (internal/tools/apiclient/apiclient.go:72).

Test: `test/known/run.py T210`.
