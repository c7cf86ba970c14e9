# KY1: a period's sum misses entries after the clock goes back

Status: fixed.

Two clocks of three went back, and then a feed was turned on. Entries from before it were stamped after its start, so `spending` took the feed to cover them.
A new leader whose clock was 4 s behind did the same, and so would a backup from a cluster whose clock was ahead.

**Fix.** Each partition logs a ceiling on its tasks' stamps, a second ahead, and restored facts raise it too. A feed covers only what is later than the ceiling at its start, or at the last hold. Any other period is read from the tasks.

The first fix went by the steps of the clock that nodes note. It missed those of under 5 s, and differences between nodes. It stays for stamps from before level 5, which have no ceiling. A partition with such stamps sets its first ceiling 10 s ahead.

Tests: `TestASumHasTheEntriesThatAnEarlierLeaderStampedAfterTheFeedsStart`, and simulator seed 13000000657.
