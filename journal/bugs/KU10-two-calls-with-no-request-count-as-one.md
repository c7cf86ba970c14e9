# KU10: two different calls with no request count as one

Status: limit. Some of it is fixed, and the end of this file says why the rest cannot be.

A reviewer (a model) found it in 0.6.0. A `perform` with no `request` was handed any effect in its slot with the same provider and amount.

**Fix.** Such a call repeats only a call of its own step, and within one attempt only a call of the same function. In Python the values that it closes over count too. See [sameness.md](../sameness.md).

**Limit.** A retry that differs only in data that nobody stated, and that the SDK cannot see, is handed the first effect.

Tests: those with `no_request` in their names, in `sdk/python/tests/test_sameness.py`.

**Why the rest stays.** A call reads `job["x"]`, which is 1 in the first attempt and 2 in the retry. If that is the room's number, the retry must be refused. If it counts deliveries, the retry must get the receipt.
Both runs send the ledger the same bytes, and show the SDK the same data. Only making the call would tell them apart.

Handing nothing to a Python call with no request, unless it asks to keep, was built and run. It broke at least three outside programs that hold without it, in which equal calls must share one effect. [sameness.md](../sameness.md) has the other options.

`test/finds/clients/what_a_caller_leaves_unsaid.py KU10` shows what is left.
