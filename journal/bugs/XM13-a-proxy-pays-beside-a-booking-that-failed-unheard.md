# XM13: a proxy pays beside a booking that failed unheard

Status: fixed.

A model tester cut one proxy off from the ledger, so that it refused a room. Another machine's proxy then charged 300 for it, by a tool with no `needs`.

**Cause.** The ledger has no fact of that failure, and the second proxy took no news for good news.

**Fix.** If the file has a tool with the purpose `book` and no booking stands, the model must confirm such a payment with `despite`. The second proxy sees just what it would in a task that rightly pays first, so that task is asked once too. Nothing can tell the two apart.

**Test.** `TestProxyRecordsMoneyAsTheFileStatesIt`, in "a hold for no booking is confirmed first".
