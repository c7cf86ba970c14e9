# YC6: a late copy of a turn's claim is granted

Status: fixed.

A model tester found it. A claim with `raises_seq` was told to wait for its turn, and given up. A late copy had its base cancelled.

**Cause.** That refusal came before the rule that notes refusals.

**Fix.** It is noted too.

**Test.** The scenarios in `parts_and_events.txt`.
