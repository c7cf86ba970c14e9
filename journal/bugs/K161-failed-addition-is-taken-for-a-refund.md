# K161: a failed addition is partly taken for a refund

Status: open.

A tester (a model) found it while trying to break the fix of [K124](K124-second-correction-takes-a-good-refund-back.md). The next price was 320 for 330, and 0.5.0 gives 300. It takes a failed part, and a later refund whose actual amount was not the claimed one.
A failed refund and a failed addition in one effect also cancel out, so that refund still counts in part.

**Cause.** A correction is measured from the amount that the last part claimed, and not from the one that it committed.

This is what two attempts at [K62](K62-failed-refund-still-counts.md) have left. It came too late for a third to be tested.

Test: `test/known/run.py K161`.
