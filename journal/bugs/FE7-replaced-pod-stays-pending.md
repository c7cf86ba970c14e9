# FE7: replaced pod stays pending

Status: fixed.

An independent tester (a model) found it in d979f05. A replaced pod could not be placed while a zone was down.

This is one instance of [a shared cause](causes.md#partial-failures), which has the fix.

Test: `deploy/spread_test.go`.
