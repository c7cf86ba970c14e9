# QC4: a cancellation that is recorded after a restore takes a refund back

Status: fixed.

An independent tester (a model) saw it three times in two restores under load. A charge of 300 had a refund of 80, and a step was replacing it when the cluster was lost.
`reconcile` recorded the cancellation, and the retry was granted 450 where 370 was due. If the right charge of 370 had been imported, the retry replaced it.

**Cause.** A person's CANCELLED meant that the task does without the charge, and so without its refunds. And an import has the amount that was granted, while the retry asks for the price.

**Fix.** During a hold, a charge with refunds stays wanted, and is UNPAID until another takes its place. A stated charge is the same call as an import of its amount less the refunds that were carried on.

Tests: QC4 in `carried_refunds.txt`, among the ledger's scenarios.
