# Q5: a retry that is handed its room adds the night again

Status: fixed.

An independent tester, a model, found it. A step booked and added a night. Its retry chose another hotel, was handed the room by KEEP_OR_SWAP, and added the night again.

One bit said both that the drift guard was satisfied and that an amendment had been repeated. Leaving the amendment owed would have made the `Finish` of
every KEEP caller DRIFT. So the effect is accounted for, and a note says that each amendment can still be repeated once. An amendment that reprices a charge
kept the earlier ones in the same way, so a refund after it was made twice. That is mended too.

`internal/server/ledger/testdata/scenarios/retried_changes.txt` shows it, and failed before the fix. `refunds.txt` has the repricing. It costs one note for each such amendment.
