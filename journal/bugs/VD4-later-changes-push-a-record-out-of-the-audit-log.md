# VD4: later changes push a record out of the audit log

Status: fixed for keys and providers. Open for limits.

A model reviewer found it by reading the manual and the journal of 0.7.0. The record of a change can be pushed out of the audit log.

**Trigger.** 100 later changes of the same subject, or 2,000 of its kind.

**Fix.** From level 6, no record of a key or a provider is pushed out within a day. The log is bounded all the same, since a flood of changes is refused. Creations and revocations never are. A limit's record is no longer pushed out within a day by 100 changes of that limit.

**Open.** 2,000 records of a namespace's limits still push out an earlier one. Accounts have no bound in number, so refusing would stop a firm that opens one for each customer. The account itself keeps its changes.

**Attempt.** Keeping every limit's record for a day passes the test, and leaves the directory with no bound. Every node holds it, and each checkpoint writes it whole.

| Records in a day | The leader's loop, for one more | The directory |
| --: | --: | --: |
| 10,000 | 4 ms | 0.7 MiB |
| 100,000 | 28 ms | 7.4 MiB |
| 1,000,000 | 919 ms | 75 MiB |

A change of a limit makes two such writes, and revocations wait behind them. It was not landed.

**Left to try.** An index of changes by time in each account's partition, which `audit` reads in pages. Its ids must still rise across partitions.

**Tests.** `TestNoFloodPushesOutARecordOfTheLastDay`, and `TestKnownVD4TheRecordOfALimitStaysForADay`.
