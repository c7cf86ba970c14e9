# J22: Any agent key can free another agent's booking

Status: open in part, as the last paragraph says. Before that: fixed.

One role covered steps, chores and reports. So a leaked or misled agent could report ENDED for any effect of its namespace, and a retry then booked beside it.
It could also refund a payment, raise its own budget, and have its task cancelled through a deadline.

A key now has rights by provider and by action, and a cancelling deadline needs an operator. [Scoped keys](../scoped-keys.md) has the design.
A key with no scope still has all the rights of its role. Webhook handlers of 0.6.0 send this very report with such a key, and must keep working.

`TestAHotelAgentCannotTouchAPayment` in test/api sends the report, and 28 other requests, through every node.

**Still open.** Any agent key can free another agent's booking, refund a payment, read every payload and raise its own budget. The trigger: A key made without `--allow` (the default), and every key from 0.6.0. It has no failing test yet.
