# W16: made booking is told invalid

Status: fixed.

An independent tester (a model) found it in d979f05. In Go, a booking whose receipt is too large is reported as invalid, with nothing changed.

**Cause.** The refused commit's `ErrInvalid` was returned after the call. It shares [a cause](causes.md#the-sdk-guessed-how-a-call-ended) with others.

**Fix.** As for [T10](T10-made-booking-is-told-not-done.md).

**Tests.** `after_the_call.txt` in test/conformance, for every SDK, and `anOversizedReceiptWithNoTokenIsNotVoided`.
