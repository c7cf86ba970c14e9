# J22: Any agent key can free another agent's booking

Status: fixed.

One role covered steps, chores and reports. So a leaked or misled agent could report ENDED for any effect of its namespace, and a retry then booked beside it.
It could also refund a payment, raise its own budget, and have its task cancelled through a deadline.

A key now has rights by provider and by action, and a cancelling deadline needs an operator. [Scoped keys](../scoped-keys.md) has the design.
A key with no scope still has all the rights of its role. Webhook handlers of 0.6.0 send this very report with such a key, and must keep working.

`TestAHotelAgentCannotTouchAPayment` in test/api sends the report, and 28 other requests, through every node.

**The default.** In 0.7.0, `key create --role agent` still gave every right unless it was told otherwise. It now needs `--allow`, if only `--allow all`. `TestAnAgentsKeyMustStateItsRights` shows that.
A reader has one action, and an operator's role is itself a statement of trust, so those need none. The rule is in the command, for which the `Admin` service exists.
Stored keys keep their rights, since the ledger cannot know which of them running workers need. `key narrow` takes them away.

**Why old keys are not suspended.** A stored key does not say which release made it. One that 0.7.0 made with no `--allow` and one that 0.8.0 made with `--allow all` have the same fields.
Suspending both at an upgrade would stop the agents of everyone who had stated their choice. Each has the rights that the manual gave it when it was made, and `key list` shows them.
