# VC4: a starved standby does not catch up

Status: fixed.

A model reviewer found it in the journal of 0.7.0. With two clusters of 300 partitions on two busy cores, `switch` had 161 partitions up to date after 90 s, and was slowing.

**Cause.** Each partition that was up to date read its log five times a second, in `follow` and again in `switch`. A first copy is many calls in a row, and each waited behind all those. Both commands also made every first copy.
And `switch` waited without end for a standby that never came within a second.

**Fix.** While partitions wait in line for a scan, the others together read 50 times a second, and each at least every 10 s. A partition whose turn has come first asks whether another command has copied it.
Once it has every partition, `switch` gives up with advice after a minute in which the standby comes no closer.

**Cost.** During a catch-up of many partitions, those that are up to date lag by up to 10 s.

**Tests.** Those in `backup/relay_chase_test.go`. `test/finds/admitted/starved_standby_never_switches.py` now switches after 21 s. The two savings were not measured apart.
