# TB1: a clean-up cancel leaves a retry misled

Status: fixed.

A model tester found it on real nodes. A step booked the Savoy, was declined its replacement, cancelled the Savoy again as a clean-up, and died. The retry's `Finish` was STALE, and the next attempt booked and cancelled the Savoy anew. The exhaustive check met it at four calls too.

**Cause.** A cancel of an effect that had gone left no note, so the retry still counted as believing in that effect.

**Fix.** Such a cancel sets the retry right. That alone left 30 of 893,437 runs wrong at four calls, which had a failed call before the cancel. So a declined replacement that its step has given up is also declined again, which tells the retry that the old effect has gone.

**Test.** The call `room clean-up` in the exhaustive check, at three calls.
