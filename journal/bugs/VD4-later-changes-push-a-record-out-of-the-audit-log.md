# VD4: later changes push a record out of the audit log

Status: fixed. A record can still be pushed out, but the log then says so.

A model reviewer found it by reading the manual and the journal of 0.7.0. After 2,000 changes of a namespace's limits, the record of an earlier one was gone without a trace.

**Cause.** Every node holds the log, so it is bounded. A flood of changes of keys or providers is refused, so their records stay for a day.
Accounts have no bound in number, so refusing would stop a firm that opens one for each customer.

**Fix.** From level 7, a record that goes within a day leaves a gap record for its namespace, with the id and the time of the last one to go.
`audit --after ID` therefore shows the gap just if its reader has missed a record. The account itself keeps all its changes.

**Other options.** Keeping every limit's record for a day leaves the directory with no bound, and each checkpoint writes it whole.

| Records in a day | The leader's loop, for one more | The directory |
| --: | --: | --: |
| 10,000 | 4 ms | 0.7 MiB |
| 100,000 | 28 ms | 7.4 MiB |
| 1,000,000 | 919 ms | 75 MiB |

Working the gaps out from which parts of the log are full would store nothing. But it cannot tell a full log from one that has overflowed.
An index of changes by time in each account's partition would lose nothing. Its ids would have to rise across partitions, and it was not built.

**Tests.** `TestNoFloodPushesOutARecordOfTheLastDay` and `TestTheLogSaysWhereAFloodOfLimitsHasPushedOutTheDaysRecords`.
