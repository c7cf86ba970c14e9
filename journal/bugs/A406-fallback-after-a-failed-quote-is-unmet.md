# A406: a second supplier's booking does not make good the first one's failed quote

Status: fixed.

A model tester found it. One tool's `amount` raises, since its supplier has no quote. The step catches that, and fills the same slot with another tool. Every try is UNMET. That breaks K10. 0.7.0 does not have it.

**Cause.** `protect` in `_protect.py` records the failure with no intent, although that is known. Only the same function now mends it, in `_core/record.py`.

**Fix.** Plain code's failure is recorded under its slot, if that can be worked out. TypeScript does the same.

Test: `test/finds/new-approvals/fallback_after_a_failed_quote_is_unmet.py`.
