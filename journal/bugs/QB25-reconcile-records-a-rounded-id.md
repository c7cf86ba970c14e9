# QB25: reconcile records a refund under a rounded id

Status: fixed.

An independent tester (a model) found it. A spreadsheet had rounded a refund's id, so its webhook counted it a second time.

**Cause.** Only an import checked the id. Every fix that stores one now does.

Test: `TestARoundedIDIsNotRecorded` in test/backup.
