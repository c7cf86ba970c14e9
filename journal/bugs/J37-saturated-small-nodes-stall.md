# J37: Saturated nodes with little memory stall after one loses its disk

Status: open.

An independent check (a model) met it at 512 and 768 MiB. A survivor's heap passes its limit, its loops fall behind, and no partition has a majority until a restart, or
until the clients stop. Renewals hold several times the memory that they are charged.
[independent-check-level-2.md](../independent-check-level-2.md#an-outage-at-saturation-with-little-memory-not-mended) has the profile, and a trial that helped.

Renewals are now charged as in that trial, and so is each finding of a `Settle` (`TestARenewalIsChargedForItsAttemptsAndPartitions`). Whether that ends the stall is not known. It needs minutes of saturating load, and has not been staged again. The light try for [J13](J13-full-node-passes-its-memory.md) sent no renewals,
and was whole again in 2 s. No test in `test/known` shows it.
