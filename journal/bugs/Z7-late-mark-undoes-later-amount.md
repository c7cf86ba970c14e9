# Z7: the late copy of a Mark puts an old amount back

Status: fixed.

An independent tester (a model) marked 100, then 250, and sent the first request again. The worker died, and 100 stayed on record.

**Cause.** Nothing in a `Mark` said which came first. [K2](K2-delayed-forward-undoes-a-later-write.md) had stopped only the copies that nodes make.

**Fixed for clients that number their marks.** A `Mark` with an amount has a `seq`, which all three SDKs send. From level 3 on a new fact keeps the highest for each claim, until the
attempt ends, and a lower one is CONFLICT. Marks have a series of their own: in that of `Resolve`, an adoption that waits for the call and a mark would refuse each other.

**The others are refused.** With no `seq`, a late copy of 100 and a tool that goes back to 100 are the same bytes. So a `Mark` with an amount needs one.

**Cost.** One more small fact for each amount that is marked.

**Tests.** `TestALateMarkPutsNoOldAmountBack`, and in each SDK "the late copy of an amount does not undo the next". `TestAMarkWithAnAmountNeedsASeq`.
