# VB9: a lower total with no purpose may refund twice

Status: limit. It is fixed wherever the first refund's caller may not have had its answer.

A model reviewer found it by reading the manual and the journal of 0.7.0. A chat refunds 80 by an amendment with the request `{"cents": 80}`, and dies. The customer asks again in another chat, and gets 80 more.

**Cause.** A request with nothing but the amount names no return, so another step's equal one always counted as new.

**Fix.** It is CONFLICT, with the advice to state a purpose and a key, unless the first step had finished before the second began.

**Test.** `unstated.txt` among the ledger's scenarios.

**Why the rest stays.** A customer who was told of the refund and asks again sends the same requests as one who returns a second item at the same price.
Refusing both [was tried](../money-as-parts.md), and turned away 11 ordinary second refunds in 1,500 generated trips.

`test/finds/clients/what_a_caller_leaves_unsaid.py VB9` shows what is left.
