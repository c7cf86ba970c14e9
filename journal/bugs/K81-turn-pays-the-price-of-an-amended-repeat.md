# K81: a turn repeats an amended booking, and pays its old price

Status: fixed.

A tester (a model) suspected it in 5cb80ac, and a developer (a model) staged it with Go's `PerformTurn`. A room of 900 had been amended to 300. The turn that repeated the booking and paid 900 for it passed,
and nothing was listed. Only a retry after another step's amendment was stopped, as UNDONE.

`CheckTurn` took every repeat for what its caller had asked for, as the proxy did in [K40](K40-replay-lets-a-charge-pay-the-old-price.md). It now refuses as STALE a new claim that needs an effect
of which the turn repeats only an earlier part, with another amount or slot. The refusal's view lets the next turn pass. A claim that the SDK prices is exempt. Only the answer changes, so no cluster level is needed.

Cost: such a turn is refused once even if its charge is right. In a retry the amendment is still [owed](../owed-bookings.md), so the charge is DRIFT, with `needs` or without.

Test: `internal/server/ledger/testdata/scenarios/overtaken_repeat.txt`.
