# C4: a late receipt rewrites an entry of ListEffects

Status: fixed.

An independent tester (a model) found it in 0.4.0. A webhook for an amended booking changed `amended[].receipt` in entries that had been read already.

**Cause.** A past entry showed its earlier parts as they are now. It now shows each as it was when it was amended. Other reads, and chores, show the latest receipt.

**Test.** `TestALaterReceiptLeavesAListedAmendmentAsItWas`.
