# XM9: a model's loop pays a respelled payee twice, unlisted

Status: fixed.

A model tester killed a payroll after it had paid "Rene Roy". The retry's model paid "René Roy" and ended, and the step was done with nothing listed. Plain code was listed.

**Cause.** Plain code stops, since the first payout is still owed. An adapter keeps it at the end, and only effects with `if_left_out` were listed for that.

**Fix.** From level 8 on, a loop's new item marks itself and the owed effects of its kind. One that is then kept, and not repeated, is listed as LEFT_OUT. [The journal](../loops.md#a-respelled-item-under-a-model) has the options, and why the first fix was taken back.

**Test.** `TestALoopThatGoesPastAnEffectAndKeepsItLateListsIt`. The simulator's audit accepts that listing only if a retry's loop has made the effect, or has asked for another subject since.
