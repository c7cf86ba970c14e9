# YM18: a refusal names a token that cancels nothing

Status: fixed.

The simulator found it. It came with the fix of XM4. A charge ended while another step's addition to it was in doubt. That step's cancel of the addition was CONFLICT, and the token that the refusal gave had already gone, so the step could never finish.

**Cause.** The refusal took the earlier part's token to name the sale.

**Fix.** If it no longer does, the step's own token may cancel what is left, and its rollback is listed as LOST. The first try listed it only as CANCEL_UNPROVEN, which a second reader saw.

**Test.** The scenarios in `own_work.txt`, and seed 33500000031.
