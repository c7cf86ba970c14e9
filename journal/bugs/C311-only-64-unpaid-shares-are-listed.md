# C311: only 64 unpaid shares are listed

Status: fixed.

A model tester found it on real nodes. 100 charges were refunded with their hall. After a new hall, 36 stayed unlisted.

**Cause.** A new effect relisted only its first 64 dependents.

**Fix.** Upkeep commands list the rest.

**Test.** `TestEveryShareOfARebookedHallIsListedAsUnpaid` in `internal/server/ledger`.
