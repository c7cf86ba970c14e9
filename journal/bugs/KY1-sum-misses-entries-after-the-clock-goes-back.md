# KY1: a period's sum misses entries after the clock goes back

Status: fixed, with a limit.

Two clocks of three went back, and then a feed was turned on. Entries from before it were stamped after its start, so `spending` took the feed to cover them.

**Fix.** A period that begins before a time from which the clock has gone back is read from the tasks.

**Limit.** Steps of under a second are not noted. A period that begins in a feed's first moments can still miss an entry.

Test: simulator seed 13000000657.
