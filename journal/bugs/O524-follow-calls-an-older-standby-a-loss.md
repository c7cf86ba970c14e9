# O524: `follow` reports lost writes when the first cluster is upgraded first

Status: fixed.

A tester (a model) upgraded a first cluster from 0.7.0 before its standby. In 2 of 6 runs `follow` said that writes were lost, and advised `--restored`, which would have held a sound ledger.

**Cause.** The relay compared the two levels only when it copied the catalog, twice a second. It reads logs more often, so it could send facts of level 6 first. The standby could not decode them, and answered `data_loss`.

**Fix.** The relay copies the catalog before it loads an entry of a higher level than it has compared, and after every scan, whose pages show no level. So it exits with "upgrade the standby", and has sent nothing new.
That costs up to one read of each directory for a scan.

**Tests.** `TestAStandbyIsSentNoFactsOfALaterLevel`, and `test/finds/operator/follow_calls_an_older_standby_a_loss.py`.
