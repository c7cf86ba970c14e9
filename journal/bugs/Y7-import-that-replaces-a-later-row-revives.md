# Y7: an import that replaces a later row revives its effect

Status: fixed.

A tester (a model) found it while trying to break the fixes of 0.3.0. A row was "on record" though the effect that it replaces was imported after it.
Once it was cancelled, the same import revived it, and began to cancel the other.

The search for a twin passed over every claim older than the base. That is right for amendments and for rows with no receipt, whose chains
look alike. A replacement with an equal receipt is now found.

Test: the last transcript of `internal/server/ledger/testdata/scenarios/import_terms.txt`. It costs nothing.
