# VF10: two planted bugs got through

Status: fixed.

The project's journal admitted this, and a model that read it listed it.

**A read that joins an old round.** A leader that woke took in its followers' answers before any new read, so random seeds no longer met the case. The seeds from 25,000,000,000 hold those answers up until it has woken.
The third of them catches the bug, and older seeds are as they were.

**A standby's feed that starts a tick late.** An event seldom falls in that tick. The simulator now demands that the entry which opens a partition turns its feeds on. The first seed with a standby catches it.

Test: both are in `test/planted`.
