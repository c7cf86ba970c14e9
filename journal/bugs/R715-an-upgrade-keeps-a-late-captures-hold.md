# R715: an upgrade keeps a late capture's hold

Status: fixed.

A model tester found it on real nodes. 0.7.0 had entered a late capture of 300. After the upgrade and a release, the entries had 300 held for good.

**Cause.** The fix of C703 assumed that the capture's entry had lowered the hold.

**Fix.** A late part remembers that its entry has, and later entries count only those.

**Test.** `TestAReleaseFreesAllThatALateCaptureOfAnEarlierLevelLeftHeld`.
