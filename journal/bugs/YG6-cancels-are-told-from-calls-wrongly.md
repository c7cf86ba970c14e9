# YG6: cancels are told from calls wrongly (also YG12 and YG13)

Status: fixed.

A model tester found three ways. A cancel whose fixed value lay inside an object still went as an update. After the first fix of [XG7](XG7-a-cancel-is-taken-for-an-update.md), every transfer was refused as a transfer back. And a cancel was told `repeated` for an earlier booking, while a later one of the same seat was in doubt.

**Cause.** Only outer fields were compared. A route's own cancel shares its fixed values. A later doubt counted only if no effect was named.

**Fix.** Inner fields count. A route's own cancel must match exactly, with any header that names the effect. A later doubt comes before an effect that has gone.

**Test.** `TestACancelIsNotTakenForAnUpdate`, `TestATransferIsNotTakenForItsOwnReversal` and `TestACancelIsNoRepeatBesideALaterDoubt`.
