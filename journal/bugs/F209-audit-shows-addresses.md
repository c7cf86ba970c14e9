# F209: audit shows addresses

Status: fixed.

An independent tester (a model) found it in b9761348. The audit log showed memory addresses for account rules.

**Cause.** A list was printed with `Value.String`. **Fix.** Lists and messages are worded.

**Test.** `TestTheLogSaysWhichAccountRulesWereDropped`.
