# QA3: a retry prices a charge on its own later work

Status: fixed.

An independent tester (a model) found it. A step booked a room of 300, charged its total, added a night of 100, and died before it added 100 to the charge. Its retry worked out 400, replaced the charge, and then added 100.

**Cause.** A charge may pass an owed booking if the first attempt made it before that booking. That let the new price through. Such a call is now a repeat. If the later work was a cancel, nothing shows whether the retry has come to it, so a charge that is then lowered below its price is listed.

Test: `replay.txt` among the ledger's scenarios.
