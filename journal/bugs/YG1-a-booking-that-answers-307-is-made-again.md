# YG1: a booking that answers 307 is made again (also YG16)

Status: fixed.

A model tester broke the first fix of [XF2](XF2-a-redirected-mail-is-assumed.md), before any release. An API booked, and then redirected to the booking with a 307, which is the default in FastAPI and Next.js. Three tries made three bookings.

**Cause.** Every 307 was taken for proof that nothing had run. The second try at a fix guessed from the address whether it was a result's, and a redirect back to the list got past it.

**Fix.** A route with a check always asks that. With none, only another address with the path's own last part is a move.

**Test.** `TestA307ToAResultIsNoProofThatNothingRan`.
