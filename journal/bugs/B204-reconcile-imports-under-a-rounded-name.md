# B204: reconcile imports under a rounded name

Status: fixed.

A tester (a model) found it. A task cut to 15 digits was imported, and its retry charged again.

**Cause.** Only `import` called `CheckDoubts`.

**Fix.** `reconcile` does too.

**Test.** `TestAnImportedSaleHasItsTermsOrIsRefused`.
