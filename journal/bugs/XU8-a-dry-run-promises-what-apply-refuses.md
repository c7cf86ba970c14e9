# XU8: a dry run promises what `--apply` refuses

Status: fixed.

A model tester gave `made-at` as a spreadsheet saves it. The dry run would put two lines right, and `--apply` refused both. So it did with the zone `+0000`.

**Cause.** An import's columns were read only by `--apply`.

**Fix.** The comparison reads them, and shows the refusal. A zone needs no colon.

**Test.** `TestADryRunPromisesOnlyWhatApplyCanRead`.
