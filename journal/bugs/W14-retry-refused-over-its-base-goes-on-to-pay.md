# W14: a retry that is refused over its base goes on to pay

Status: fixed.

An independent tester, a model, found it. A strict amendment of an inherited, pending room was CONFLICT, and the strict charge after it was granted.

Only overlaps, drift and differences put an attempt at odds. Now a CONFLICT over a base or a disputed effect does too. `internal/server/ledger/testdata/scenarios/one_by_one.txt` shows it, and failed before the fix.
