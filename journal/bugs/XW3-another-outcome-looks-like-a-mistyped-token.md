# XW3: another outcome looks like a mistyped token

Status: fixed. Found by a model tester, in a browser.

A claim is settled as barred, and a later list says that it exists. The console says only that no such claim waits, although a retry may now book twice.

**Cause.** The console had found the claim, and kept nothing of it unless the row agreed.

**Fix.** It says who settled it and how, warns of a second effect, and links to the task. Another amount points to Correct.

**Test.** That of [XW2](XW2-a-corrected-receipt-is-called-settled.md).
