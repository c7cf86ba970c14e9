# TB9: a retry is granted the item that its batch was declined

Status: open.

A model tester's generated programs found it on real nodes. A batch was declined a suite. Its step took the Inn for that slot, cancelled the Inn, and died.
Its retry was granted the suite. With `keep`, a retry is handed the second choice in place of the decline, and may then cancel and book that again.
A refused group is also judged anew if its step went on only in the slot of a member other than the refused one.
The caller is told what is so, and the ledger's books are right. But the calls are not those of the first attempt, and nothing is listed.

**Cause.** A single call gets its decline again as a refusal. A group is refused only as a whole, so its members are judged by what stands.

**Cure, not built.** `ClaimAll` needs an answer for one member that says "declined before", and all three SDKs must read it. The exhaustive check needs groups first.

**Test.** `TestKnownTB9ARetryIsNotGrantedTheItemThatItsBatchWasDeclined`, which is expected to fail.
