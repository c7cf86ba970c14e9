# K713: a standby with other time zone data counts another day

Status: open. No fix has been tried.

A model tester found it, as a case that VB14's fix leaves. A daily limit of 1,000 has counted 900, and the ledger is switched to nodes by whose zone data midnight has since passed. Another 900 is granted.

**Cause.** A period's bounds are logged in the account's table. A standby or a restore works its totals out from the tasks, by its own zone data, and gets no bounds.

A fix would add the bounds to what a backup and a standby copy, and apply them before any task is counted.

**Test.** `test/finds/clients/standby_counts_another_day.py`.
