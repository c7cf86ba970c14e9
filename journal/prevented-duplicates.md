# Counting the duplicates that were prevented

Finance asked what the ledger had saved, and 0.8.0 could not say. Its figure counted the effects that a rerun kept. A refused retry, a second agent and a redelivered job each counted 0,
and a step that only resumed after an approval counted 1 ([Y206](bugs/Y206-the-count-of-duplicates-is-wrong.md)). The figure also named no task.

| Option | Result |
| --- | --- |
| Work the count out from the facts that are stored anyway | It would cover old tasks. But a Begin copies its predecessor's links, so a link does not show that anybody asked. Another step's refusal and a redelivery leave no fact at all. Rejected by reading, and not built. |
| A counter in memory, as a metric | It cannot be traced to a task, and a failover loses it. |
| A note in the history whenever an effect stops a call | Chosen. It takes about 10 bytes, in the entry of a request that mostly writes anyway. No rule reads it, and a first attempt writes none. |

**A finished step that comes again now writes,** where it only read. That is the price of counting redeliveries.

**Repeats are found by looking back 64 facts.** An exact set of what each attempt has been stopped by would be new state in every step, and a finished step has none. So a request that is sent again counts once,
and so does a refusal that is followed by asking for the first effect. Two real redeliveries with nothing between them also count once. An attempt that asks again over 64 facts later counts twice.

**A retry that cancels the first effect is not counted,** unless it was refused first. The ledger did prevent a double booking there, but no call was stopped, and the count should err low.

Notes begin at level 7, since 0.8.0 may read a task until then. The feed's events of the old count name no task, and are passed over.

The transcript `prevented.txt` has the rule. The simulator checks that the list adds up to the count, has nothing twice, and names only effects that its own books have. It has no second opinion on what should count.
