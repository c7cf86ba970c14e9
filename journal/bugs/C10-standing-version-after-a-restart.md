# C10: a standing has another version after a restart

Status: not a bug.

The simulator's seed 12514 failed: a restarted node answered `GetStanding` with version 595, where the model had 579. All else was equal.

**Cause.** A version leaves out the notes of time at the end of a history, and a summary does not keep where those begin. The promise is only that equal versions show one moment, and that holds. A reader of
several pages starts over once.

Keeping the place would change the stored summary, and those of 0.4.0 would still lack it. So the checker now accepts any version from the model's to the history's end, all of which name that moment, and no other.
