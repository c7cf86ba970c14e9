# journal/bugs/K516: a Go step that keeps a hold cannot finish

Status: fixed.

A model tester found it on real nodes. No call had failed, and every run was UNMET.

**Cause.** Go records a kept effect as a failure and a keep, and the ledger lets no hold cover an intent.

**Fix.** A kept hold makes good a call for a hold.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
