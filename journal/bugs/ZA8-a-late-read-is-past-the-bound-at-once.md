# ZA8: a call that is sent after its fence is past its bound at once

Status: fixed.

A model found it by reading, and the ledger's test below showed it. A tool at a lookup provider is fenced, and reads its token ten minutes later. The next search freed its slot while the call was on its way, so a retry could book beside it.

**Cause.** The late read let searches count, but the provider's bound still counted from the fence.

**Fix.** It counts again from that read, or from a late Fail that is no decline. No new fact is stored.
The SDKs could instead refuse the token, but TypeScript's `grant.token` cannot wait to hear of its lease, and 0.9.0's SDKs would stay as they are.

**What is left.** The second wait goes by the leader's wall clock, and ends when the finding arrives. So a clock that jumps ahead, or a slow search, shortens it.

**Test.** `TestTheBoundOfACallThatIsSentAfterItsFenceCountsFromThen`.
