# YK1: the event of the ledger's own refund is counted again

Status: fixed.

A model tester found it. A bank answered `{"refund": {"id": "re_2"}}`. Its webhook was recorded as a second refund.

**Cause.** Only a receipt's outer `id` was read, and a receipt with none was taken for another refund's.

**Fix.** Any field for an id counts if there is no outer one. With no id at all, an event of the same amount lists the sale.

**Test.** The scenarios in `parts_and_events.txt`.
