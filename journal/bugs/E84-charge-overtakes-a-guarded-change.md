# E84: a charge overtakes a change that is in its guard

Status: open.

A tester (a model) found it in Python, and 0.4.0 has it too. A change of another step's flight awaits its guard, and a fare that starts meanwhile pays for the old flight. The change then leaves the fare unfounded.

**Tried.** Go and TypeScript waited for such a guard, and so refused unrelated calls (E83). What is left to try is to wait only if the call `needs` the kind that is being changed.

Test: `test/known/run.py E84`.
