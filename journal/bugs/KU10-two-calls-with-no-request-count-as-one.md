# KU10: two different calls with no request count as one

Status: open in part, as the last paragraph says. Before that: fixed, with a limit.

A reviewer (a model) found it in 0.6.0. A `perform` with no `request` was handed any effect in its slot with the same provider and amount.

**Fix.** Such a call repeats only a call of its own step, and within one attempt only a call of the same function. In Python the values that it closes over count too. See [sameness.md](../sameness.md).

**Limit.** A retry that differs only in data that nobody stated, and that the SDK cannot see, is handed the first effect.

Tests: those with `no_request` in their names, in `sdk/python/tests/test_sameness.py`.

**Still open.** A different call is handed the first one's receipt, and is told "done". The trigger: No `request`, and the choice is in a dict, list, object, global or closure. All three SDKs. It has no failing test yet.
