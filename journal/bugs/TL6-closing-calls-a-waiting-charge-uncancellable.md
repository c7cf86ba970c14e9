# TL6: a close calls a waiting charge uncancellable

Status: fixed. Found by a model tester.

While a room was being cancelled, the page said that its charge "could not be cancelled, and stands". A trip of 3 effects had "5 effects to cancel". `task close` printed the same figures.

**Cause.** `kept` counts a charge that waits for its bookings, and `effects_left` counts log entries, among them amendments and past cancellations.

**Fix.** `Closure.cancelling` says that the cancellation has not ended. Until it has, neither figure is shown, and the page counts the effects that stand.

**Test.** `test/console/figures.test.js`, "a closed trip counts what stands".
