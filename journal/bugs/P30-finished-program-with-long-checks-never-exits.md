# P30: a finished program with long checks never exits

Status: fixed.

It is what the fix of [T19](T19-finished-program-never-exits.md) left, as its author (a model) saw. Workers rested for 10 s at most, so checks that took longer kept overlapping.

A rest now lasts up to half as long again as the slowest chore that got an answer. One that hangs does not lengthen it. The cost is that a process which serves such chores without `wait()` pauses for as long.

Test: "a finished program exits though chores of 12000 ms keep coming".
