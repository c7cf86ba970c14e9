# K24: the rebooking of a room that its hotel ended takes a refund back

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. `cancel_on_loss` had cancelled the charge, and the new one was 500 for 450.

**Cause.** See [K20](K20-second-cancel-takes-a-refund-back.md). Only a charge that a step had cancelled could be moot.

**Fix.** One that no step has cancelled is moot while something that it needs is listed as LOST. A step that first gives the lost room up has done without the charge too.

**Test.** `wanted.txt` in `internal/server/ledger/testdata/scenarios`.
