# R708: a tool raises other approved calls

Status: fixed.

A model tester found it on real nodes. After a yes to 300, `grant.charged` could name 900 for a plain tool, a fallback with no guard, a later claim of a group, and a call whose approval came only in `OpenTurn`.
A second tester found that any tool could name 900 once it had read its token, with nothing listed.

**Cause.** One rule said which claims a yes covers, and another which grants it limits. No rule looked at an amount that came after the call.

**Fix.** A yes limits a grant whenever the first rule would have refused a dearer claim. An amount past the yes is refused before the call. After the call it is recorded, and listed as CONTRADICTED.
Both also hold at level 6, since they need nothing new to be stored.

**Test.** `approved_calls.txt` among the ledger's scenarios.
