# TU4: a price that has risen is charged on the old approval

Status: fixed.

It was found while storing approvals, by their author (a model). A tool's `amount` read today's price. A person approved 300, and on the resume the tool worked out 900 and charged that.

**Cause.** An approval was held to the task's effects, but not to the call that it was for.

**Fix.** A pause stores each call's intent, provider and amount, and a call that comes back with others is STALE. A person's edit is marked as one.

Tests: `test_a_price_that_has_risen_since_its_approval_is_asked_about_again`, and `approvals.txt`.
