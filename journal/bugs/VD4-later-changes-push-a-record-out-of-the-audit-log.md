# VD4: later changes push a record out of the audit log

Status: fixed for keys and providers. Open for limits.

A model reviewer found it by reading the manual and the journal of 0.7.0. The record of a change can be pushed out of the audit log.

**Trigger.** 100 later changes of the same subject, or 2,000 of its kind.

**Fix.** From level 6, no record of a key or a provider is pushed out within a day. The log is bounded all the same, since a flood of changes is refused. Creations and revocations never are. A limit's record is no longer pushed out within a day by 100 changes of that limit.

**Open.** 2,000 records of a namespace's limits still push out an earlier one. Accounts have no bound in number, so refusing would stop a firm that opens one for each customer. Those records would have to leave the directory, which was not tried. The account itself keeps its changes.

**Tests.** `TestNoFloodPushesOutARecordOfTheLastDay`, and `TestKnownVD4TheRecordOfALimitStaysForADay`.
