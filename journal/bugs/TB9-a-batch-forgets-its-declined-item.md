# TB9: a retry is granted the item that its batch was declined

Status: fixed.

A model tester's generated programs found it on real nodes. A batch was declined a suite. Its step took the Inn for that slot, cancelled the Inn, and died.
Its retry was granted the suite. With `keep`, a retry is handed the second choice in place of the decline, and may then cancel and book that again.
A refused group is also judged anew if its step went on only in the slot of a member other than the refused one.
The caller is told what is so, and the ledger's books are right. But the calls are not those of the first attempt, and nothing is listed.

**Cause.** A single call gets its decline again as a refusal. A group is refused only as a whole, so its members are judged by what stands.

**Fix.** From level 7 the call book answers a member as it does a single call. The member's answer has `declined`, and the SDKs give that item `NotPerformed`.
A client that does not set `reads_declined` would take such an answer for an effect, so it is refused the whole group.
The SDK could instead have dropped the member from a refused group and asked again. But the rest of the group might then be refused, with the decline already used up.

**Test.** The exhaustive check's menu `batches` had 485 wrong runs of 100,234 at three calls. Each SDK has a test that a retry is declined the item that its step chose another for.
