# XM9: a model's loop pays a respelled payee twice, unlisted

Status: open.

A model tester killed a payroll after it had paid "Rene Roy". The retry's model paid "René Roy" and ended, and the step was done with nothing listed. Plain code is listed.

**Cause.** Plain code stops, since the first payout is still owed. An adapter keeps it at the end, and only effects with `if_left_out` are listed for that.

**Tried.** Commit 99eb3dce listed an effect that is kept only after its step made another of its kind without knowing of it. The script passed. But that also listed steps with no loop, which the model and seven of the simulator's tests found, so it was taken back.

**Left to try.** Count only a claim that said `in_loop` (`passesOwed`), which needs a stored note. The model and the simulator's audit must learn the rule too.

**Test.** `test/finds/shared-sales/models_loop_pays_a_respelled_payee_twice_unlisted.py`.
