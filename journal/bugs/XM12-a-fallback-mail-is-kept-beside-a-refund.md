# XM12: a fallback mail is kept beside a late refund

Status: fixed.

A model tester found it. A retry got the refund that had been declined, and `keep` handed it the mail "we could not refund you".

**Cause.** `keep` handed over whatever was in the slot.

**Fix.** At a provider with nothing to undo, it does not hand over an effect that came after a failed call which a later attempt has made good. The answer is DIFFERS, and the step is listed if it gives up. The first version also refused flights with no amount (YM13).

**Test.** The scenarios in `second_calls.txt`.
