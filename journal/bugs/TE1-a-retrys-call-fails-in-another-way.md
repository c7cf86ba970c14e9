# TE1, TE2: a retry's call fails in another way, or not at all

Status: fixed.

A model tester found both on real nodes.

**TE1.** A budget is 400. A room of 200 is declined, a flight of 300 is booked, and the step dies. The retry's room was OVER_BUDGET, so a program that books a hostel on that refusal did so.

The exhaustive check had 494 such runs, and called them safe, since its programs do not branch on the reason. It now counts them as wrong.

**Fix.** A declined call is still tried anew, so that its provider may relent. But if it would now be refused, and its step has gone on since, it gets its first answer. So does a refusal that would now have another reason.
An effect that counts at a limit books its attempt's declines for that.

**TE2.** A replacement is declined, and its share of the budget is kept. A flight is OVER_BUDGET. The step cancels the room that has gone, which frees the share, and dies. The retry was granted the flight.

**Fix.** That cancel is now in the call book. A declined call is not made anew if the book would thereby forget the cancel, or a later refusal by a limit.

**Test.** `TestExhaustiveProgramEndsAsIfNothingHadFailed` at three calls. The menu `limits` has three more calls for these.
