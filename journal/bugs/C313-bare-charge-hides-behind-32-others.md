# C313: a charge with no needs is not listed

Status: open.

A tester (a model) found it in b9761348. A charge with no needs comes after 32 that have some. Its room is cancelled, and it is not listed. That breaks the promise C105.

**Cause.** `basis.go:360` reads on only if one of the first 32 charges has no needs.

Test: `test/finds/core/bare_charge_hides_behind_32_others.py`.
