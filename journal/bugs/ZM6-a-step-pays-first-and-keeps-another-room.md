# ZM6: a step that pays first keeps another room, unlisted

Status: fixed.

A model tester found four ways round the first fix of [YM3](YM3-a-retry-still-pays-for-a-room-that-it-did-not-get.md). In each, a retry kept a charge or a room against its own request, and the wrong money was not listed.

**Cause.** That fix's doubt of kept charges covered too few of the ways to keep one.

**Fix.** YM3's page has the present rule.

**Test.** `test/finds/shared-sales/pays_first_and_keeps_another_room.py`. Only its first story has an ordinary test.
