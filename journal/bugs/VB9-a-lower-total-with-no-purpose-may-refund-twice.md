# VB9: a lower total with no purpose may refund twice

Status: fixed.

A model reviewer found it by reading the manual and the journal of 0.7.0. A chat refunds 80 by an amendment with the request `{"cents": 80}`. The customer asks again in another chat, and gets 80 more.

**Cause.** A new total names no return. A customer who asks again sends the same request as one who returns a second item at the same price.

**Fix.** From level 7 a charge cannot be amended. It changes by a `refund` or an `add`, which need a key. See [stated money](../stated-money.md).

**Test.** `stated_money.txt` among the ledger's scenarios.
