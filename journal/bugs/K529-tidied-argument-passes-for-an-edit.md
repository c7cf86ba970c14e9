# K529: a tidied argument lets a new quote through

Status: fixed.

A model tester found it. A middleware put a call's currency in lower case. The quote had risen from 300 to 900, which was paid.

**Cause.** Any change of the arguments freed the call from its terms. So did a person's edit of a note.

**Fix.** The SDK also prices the call without its edit, and the ledger honours the edit only if that is still the paused amount. A call that nobody can foresee must have its amount among the edited arguments.

Tests: sdk/python/tests/test_edits.py.
