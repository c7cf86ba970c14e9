# RT1: a refused capture is made on a later hold

Status: fixed.

The exhaustive check found it, once it had a rival step and a provider that relents. A capture was UNMET for want of a room, and the step placed a hold and died. Another step booked a room. The retry captured the hold, which no run without a failure does.

**Cause.** A call whose needs had changed was judged anew, although its sale came later in the step.

**Fix.** A follow-up that was refused before its step opened a sale in that slot is refused again.

**Test.** RT1 in `declined_changes.txt`, and the exhaustive check at three calls.
