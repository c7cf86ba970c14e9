# QB28: a follow-up that was imported after a restore is made again

Status: fixed.

An independent tester (a model) found it. A restore forgot a step's refund. It was imported, and the step's retry refunded again.

**Cause.** A report stored the provider's id as the key, and the retry looks for its own. A report can now state both. A held ledger takes no new follow-up without the step's key, which covers `import`, `reconcile` and a redelivered webhook alike.

Handing a retry any reported part of its amount was the other choice. It would drop a second refund of 80.

Test: `TestAForgottenFollowUpIsRecordedOnlyWithItsStepsKey` in test/backup.
