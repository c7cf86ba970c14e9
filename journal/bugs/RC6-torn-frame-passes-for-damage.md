# RC6: a torn write can make a sound disk count as old

Status: fixed.

The simulator found it, as a needless hold after one power cut and one lost disk. The cut had left a frame's sum at 0, and a reboot leaves the witness at 0 too. So the frame passed for one that had been synced, and then for damage.

**Fix.** The witness vouches for no sum of 0.

Test: `TestATornFrameWithNoSumIsNotTakenForASyncedOne`.
