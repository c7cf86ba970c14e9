# N616: a turn fails although its calls can be made

Status: open.

The generated test found it, on the rules alone. Such a turn sends nothing, and its calls can be made one at a time.

**Cause.** Of 40,000 random turns, 2,616 are CONFLICT because they cancel or replace in a slot that an earlier call has touched. The dry run refuses most of those on purpose.
Another 69 fail otherwise. Among them are the deliberate STALE for a charge beside an amended booking, a retry's DRIFT after it has changed a need, and a budget that a planned refund would free.

**Attempt.** N611 to N614 brought the second number down from 135. Seed 13931 is new with them.

**Test.** `TestKnownN616ATurnFailsAlthoughItsCallsCanBeMade`, with the seeds in `testdata/misjudged_turns.txt`.
