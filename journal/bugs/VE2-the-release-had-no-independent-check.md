# VE2: 0.7.0 had no independent check

Status: fixed.

The project's journal admitted this, and a model that read it listed it. The last check was of a commit whose fixes were then taken back. Its report still called them fixed, and its rig was never committed.

[The report](../independent-check-0.7.md) now says so. `test/checks/sdks/run` is in the repository, and [passed at f2ce3521](../sdk-record.md#runs). The product's code has not changed since.
