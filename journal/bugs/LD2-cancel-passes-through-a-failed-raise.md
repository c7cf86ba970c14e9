# LD2: a cancel passes through a failed raise

Status: fixed.

Simulator seed 1918 found it. A charge of 45 was amended to 51, and that amendment was reported as ended. A cancel that named the token of 45 then cancelled the disputed charge.
Only captures and refunds may be passed through like that, since the caller has not seen the raise or the dispute.

**Cause.** A part that fails is taken out of the totals, so the raise looked like a capture of the same 45. The cancel now looks at what the part was granted for.

Test: `failed_meanwhile.txt` among the ledger's scenarios.
