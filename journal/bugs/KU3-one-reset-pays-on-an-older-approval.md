# KU3: one reset pays on an older approval

Status: fixed.

A reviewer (a model) found it. Under Temporal, 300 was approved, the room became one of 900, and the activity was refused and asked again. One reset then brought the first approval back, and it paid 900.

**Cause.** The adapter kept only the view of each workflow's latest question, and took any approval for an answer to that.

**Fix.** As for [P38](P38-stale-approval-passes-the-third-time.md). A later question has an id of its own, and does not renew an earlier one.

Test: `test_a_later_question_does_not_renew_an_earlier_approval`.
