# ZM3: a taxed charge for a kept room is listed needlessly

Status: open.

A model tester's retry was refused another hotel at the same price of 450, kept its first room by its token, and paid 495. That right charge was listed. 0.9.0 lists nothing.

**Cause.** [YM3](../YM3-a-retry-still-pays-for-a-room-that-it-did-not-get.md)'s fix doubts a fixed amount after a refused booking, and the refusal does not store the amount that was asked for.

**The fix stays,** since the old bug was wrong money that nothing listed. A cure must store that amount.

**Test.** `test/finds/shared-sales/right_extra_after_a_new_charge_is_listed.py`, in its last story.
