# K61: an idle payment takes a refund back

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. A charge was amended to follow an added night, or accepted by a person, and then partly refunded. With nothing changed, `pay()` refunded it and charged the full price.

**Cause.** The call was compared only with the amount that was first claimed.

**Fix.** The amount that stands counts too, with or without its refunds. After a person's acceptance, any amount that was priced from the needs does. A step's own `rebase` was left out on purpose: its retry may choose to pay after all.

**Cost.** Once a person has accepted a charge, `pay()` does not reprice it for a mere correction of a booking's amount.

**Test.** `put_right.txt` in `internal/server/ledger/testdata/scenarios`.
