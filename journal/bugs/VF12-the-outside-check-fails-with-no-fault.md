# VF12: `test/promises` fails with no fault

Status: two causes are fixed. A third complaint was not reproduced.

A model tester saw 7 of 25 runs fail, mostly with seed 5. Of 32 more runs with that seed, three failed.

**A late copy is CONFLICT (twice).** A retry respells its step's room, and is handed it. The room is cancelled, and a copy of that claim arrives. The ledger rightly refuses to book again, and the model expected a grant.
The model now demands that refusal. Test: `TestALateCopyOfARespelledClaimIsRefused`, on one of those records.

**Tours "never ended" (once).** The check's stand-in for a person settles an opaque claim at 70% of its checks. It passed over one seven times, and the eighth check rightly came after the run's two minutes.
It now always comes by the fifth. No limit or assertion has changed.

**An "unlisted loss" is not traced.** The tester twice saw an ended room go unlisted after its step's retry booked other nights, and kept no record. It did not show in those 32 runs, nor in 547,000 events of runs with far more tours,
the last with more lapses and abandoned attempts. Four staged scenarios all listed the room. The check is unchanged, so keep the record if it fails again.
