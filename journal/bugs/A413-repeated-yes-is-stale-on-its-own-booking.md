# A413: a retried yes is handed its room, and its charge is stale on that room

Status: fixed.

A model tester found it. An agent of Pydantic AI books an approved room, and fails. Its retry is handed the room, and its charge is told that the room has changed. A model that does not ask again is UNMET at every retry. So is the capture of an approved hold. That breaks K81, K90. 0.7.0 does not have it.

**Cause.** The retry has the question's view, in which `hasSeen` in `ledger/view.go` does not count a handed effect. `addAdditions` and `approvalOutdated` now refuse that in all of a resumed attempt.

**Fix.** A resumed run's view has the earlier tries under the same answer, and a step's own first booking or sale is no news.

Test: `test/finds/new-approvals/repeated_yes_is_stale_on_its_own_booking.py`.
