# SP3: a new SDK is told "done" of a refund by a node of 0.6.0

Status: fixed.

With the SDKs upgraded before the nodes, a refund of a whole charge returned the charge's receipt and was never sent. A step with another `input` was handed the first one's result.

**Cause.** A node of this release refuses fields that its cluster's level does not allow. A node of 0.6.0 does not know them, and ignores them.

**Fix.** The answer to a Begin has the cluster's level, which such a node leaves at 0. Below 5, all three SDKs refuse an input, a purpose or a currency as invalid, and say to finish the upgrade.
That includes level 4, since in the middle of a roll a new leader may answer the Begin, and an old one the claim.

**Tests.** `TestWhatANodeOfTheLastReleaseWouldIgnoreIsRefused`, and one each in `test_money.py` and `outcomes.test.ts`.
