# R511: retry respells a flight number

Status: open.

A model tester found it on real nodes. A step books a flight under the subject `BA117`, and fails. Its retry makes the same call for `ba117`. Every such retry is DIFFERS, with `refuse`, `replace` or `swap`. The manual says that only of a second step. That breaks C34, C36. At 320b17fc it was right.

**Cause.** KU11's fix: `mayBeAnothers` in `repeat.go` lets no retry respell a subject with a letter beside a digit, even with an equal request.

**Test.** `test/finds/new-rules/retry_respells_a_flight_number.py`.
