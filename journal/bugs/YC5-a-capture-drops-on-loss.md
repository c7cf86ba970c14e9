# YC5: a capture with needs drops its hold's `on_loss`

Status: fixed.

A model tester found it. The room ended, and its payment was not cancelled.

**Cause.** Only a follow-up with no needs inherited the order.

**Fix.** Each one does.

**Test.** The scenarios in `parts_and_events.txt`.
