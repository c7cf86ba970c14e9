# Z4: a turn passes although one of its calls changes an effect that a later one names

Status: fixed.

A tester (a model) found it in 0.3.0. Half of the turn was then sent: the cancel without the amendment, or the amendment without its charge.

A turn remembered which slots its calls would free, but not which effects they would follow. It now refuses to amend what it cancels, to cancel what it amends, to give one
effect two successors in different slots, and to need by token an effect whose amount or intent it changes. Two amendments of one effect still pass, as before.

Test: `turn_changes.txt` in `internal/server/ledger/testdata/scenarios`.
