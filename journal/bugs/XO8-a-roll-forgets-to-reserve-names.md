# XO8: after a roll of six nodes, old jobs are paid again

Status: fixed.

A model tester rolled six nodes from 0.8.0, and sent 600 old invoices again with their names in NFC. 23 were paid again, and nothing was listed. Three nodes never showed it.

**Cause.** Nodes hear of a rise at different moments. A leader that was still at level 6 answered `done` to a reservation that it had not made, and the sender recorded its sweep as finished.

**Fix.** That leader answers `unavailable`. The record now holds the level at which its sweep began, so every partition sweeps again at level 8. That mends clusters which 0.9.0 has left so, and lists as TWIN a job that was paid twice meanwhile.

**Test.** `TestAReservationBelowItsLevelIsNotToldDone`, `TestNamesAreSweptAgainAtLevel8UntilAllAreReserved` and, on six nodes of three releases, `TestEveryOldNameIsReservedAfterTwoRolls`.
