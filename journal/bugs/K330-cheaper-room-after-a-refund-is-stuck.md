# K330: cheaper room after a refund is stuck

Status: open. Found by a model tester.

A room of 300 is paid, and 20 is refunded as goodwill. A later step changes to a room of 280, and charges the total. Every try is CONFLICT, with the word that the refund followed a fall in price. 280 stays paid where 260 is due. It passes at 130c2ff7.

**Cause.** `refundsOfFalls` in the ledger now takes a refund for a fall of the same amount, even if the refund came first. That most likely came with 7ee368a1.

**Script.** `test/finds/clients/cheaper_room_after_a_refund_is_stuck.py`
