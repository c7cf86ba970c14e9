# G212: a repeated release is told that nothing is on record

Status: fixed.

A model tester found it. The repeat of a whole release was refused.

**Cause.** The proxy looked only among sales that stand.

**Fix.** A release may also name a hold that a release has ended.

**Test.** `repeatedRelease` in `test/mcp/money_test.go`.
