# C305: an import turns a step's input check off

Status: open.

A tester (a model) found it in b9761348. An effect is imported for a step, which then runs with an `input`. Another job with another input is told "done" with the first one's result. That breaks the promise C24.

**Cause.** `input.go:52` stores an input only at epoch 0, and the import has used an epoch.

Test: `test/finds/core/import_turns_the_input_check_off.py`.
