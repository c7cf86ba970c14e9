# FA36: task page counts pending money

Status: fixed.

An independent tester (a model) found it in d979f05. A task's page counted pending amounts as spent, and left out fees.

The totals did not keep them apart. They now do.

Test: `TestStandingKeepsPendingAmountsAndFeesApart` in `test/api/finding_test.go`.
