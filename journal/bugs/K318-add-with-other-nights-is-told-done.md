# K318: an add with other nights is told that it is done

Status: fixed.

A model tester found it on real nodes. A retry had the same key and price, and another night.

**Cause.** A key was compared by amount and currency only.

**Fix.** An `add` whose span is neither that of the key's part nor the sale's is DIFFERS.

**Test.** `internal/server/ledger/testdata/scenarios/outlived_refunds.txt`.
