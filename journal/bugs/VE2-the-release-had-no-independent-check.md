# VE2: 0.7.0 had no independent check

Status: the report is corrected. 0.8.0 needs a check after its last fix.

The project's journal admitted this, and a model that read it listed it. The last check was of a commit whose fixes were then taken back, and its report still called them fixed.

[The report](../independent-check-0.7.md) now says so. Model testers have since checked the released code, and their scripts are in `test/finds`.
