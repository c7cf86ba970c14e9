# RU29: a copy of a confirmation lists a stray that has ended

Status: fixed.

Seed 13007461 of test/model found it. A stray turned up as pending, was confirmed, and ended. A copy of the CONFIRMED then listed it as CONTRADICTED, though it was first confirmed before it ended.
No money moves, but a person must look at it for nothing, and a closed task is not settled until then.

**Cause.** A stray is never marked as pending. So its CONFIRMED seems to bring no news, and is not remembered.

An effect that was already final forgets such a report on purpose: see [the model's entry](../model.md#what-it-found). That reason is about amended parts, and a stray cannot be amended.

**Fix.** A stray's first CONFIRMED is always remembered.

**Test.** RU29 in `internal/server/ledger/testdata/scenarios/rare.txt`.
