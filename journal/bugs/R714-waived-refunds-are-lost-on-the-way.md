# R714: waived refunds are lost on the way

Status: open. It came too late for a fix to be tried.

A model tester found it on real nodes. With two cancelled charges that had refunds, a `net` call is shown, and passes on, only one's. A cancelled hold that was captured for a room and then a flight loses the room's refund.

**Cause.** `waivedRefunds` and `refundsHonoured` take only the first sale for a `net` call, and `waivedFor` reads only the last part's needs.

**Left to try.** Add up all such sales for a `net` call, and read every part's needs.

**Test.** `test/finds/new-rules/waived_refunds_are_lost_on_the_way.py`.
