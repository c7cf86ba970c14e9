# TW2: wayfarer collected its own garbage within the calm window

Status: fixed.

In `bench/fleet.sh` the 30 s before the loss begin at 15 s, and the warm-up ends at 30 s. The generator planned its one collection for 8 s before the later of the two. So it stood still for up to 0.5 s
at 22 s, and that counted as the ledger's wait. With four cores for the generator it was 92% of the calm window's slowest 1%.

**Fix.** It collects 8 s before the window, and has room for 8 GiB of garbage in place of 6, which lasts to the run's end.

**Test.** `TestTheGeneratorCollectsBeforeAWindowThatBeginsInTheWarmUp`.
