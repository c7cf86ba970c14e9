# RW7: a room that is made late leaves its fallback mail

Status: fixed.

The exhaustive check found it. A step is declined a room. A mail with `after` the room is UNMET, so the step sends another mail in that slot, and dies.
The hotel relents. The retry got the room, was told UNMET again, was handed the second mail, and finished. Nothing was made twice or lost, but no run without a failure ends so.

**Fix.** A call that was declined or refused gets that answer again once a later call was UNMET, and another has taken that call's slot.
The book does not say what was unmet, so the two may be unrelated. The retry is then only told what its first attempt was told, and can repeat the call to have it made.

**Too narrow a cure.** The first fix covered only a declined replacement, which left 4 wrong runs of 602,732 at four calls. A room that its budget had refused went the same way, though no menu has such a program.
A model tester then found a batch of mails whose fallback took the slot of its second item (TG7). The note of a group that is UNMET now has all its slots.

**A wrong cure.** A judge that also runs the program with the replacement asked for twice accepts all such runs. A second reader, a model, found it less strict, so it was not taken.

**Test.** `TestProgramsThatLongSweepsFoundEndAsTheyShould`, and the case RW7 of `testdata/scenarios/retrace.txt`.
