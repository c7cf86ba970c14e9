# YM10: an old add charges a trip that was given up

Status: fixed.

A model tester found it. It came with the fix of XM6. A later step gave all back by an `add`, and an earlier request's retry added 40.

**Cause.** Every `add` commuted.

**Fix.** One for no booking of its own is UNDONE by a later step's `add` below 0.

**Test.** The scenarios in `shared_sales.txt`.
