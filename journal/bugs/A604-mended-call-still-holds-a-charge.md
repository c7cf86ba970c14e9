# A604: a proxy's mended call still holds up a charge

Status: fixed.

A model tester found it. A booking left its guest out, and was corrected. Another proxy's charge still had to be confirmed.

**Cause.** K603's fix wanted an effect with the same empty subject.

**Fix.** Any effect of its kind makes good a call that named no subject, if it has the same dates (K710).

**Test.** `TestACallThatNamedNoGuestIsMadeGoodByItsCorrection`.
