# E84: a charge overtakes a change that is in its guard

Status: fixed.

A tester (a model) found it in Python, and 0.4.0 has it too. A change of another step's flight awaits its guard, and a fare that starts meanwhile pays for the old flight. The change then leaves the fare unfounded.

**Cause.** Calls were ordered only by rank, and only while an inherited effect was owed. Nothing tied a charge to the change of what it needs. A first attempt had the bug too, in all three SDKs.

**Wrong guess.** Having every call wait for such a guard refused unrelated ones ([E83](E83-approval-of-a-change-refuses-other-calls.md)), and calls that waited with no place lost their order ([E81](E81-charge-overtakes-a-second-change.md)).

**Fix.** A call waits for the calls that were started before it, and may replace, swap or amend an effect whose intent it needs. It keeps its place and rank meanwhile, so a hotel that waits for its flight still holds back the charge beside it.
A change does not yield by rank to a call that waits for it, directly or through others. That is the only wait that was removed, and it rules out a deadlock.

The same mistake showed during the call of a swap or an amendment, whose base stands until the commit: a repeated charge was handed over, and then lost its room. Those two now keep their place to their end.

**Cost.** Such a call is Drift if the change's guard or tool outlasts the patience. So is one that the guard itself makes without passing on its context.
The SDKs compare names only by case. A need by token does not wait, and nor does a charge that was started first.

Tests: `behind_a_change.txt`, and `TestSomeCallCanAlwaysGo` for the deadlock.
