# FA34: console shows stale counts

Status: fixed.

An independent tester (a model) found it in d979f05. An open queue and an open task stopped changing, with no warning.

Those pages did not refresh. All now do, and say when they are stale.

Test: `test/console/honest.test.js`.
