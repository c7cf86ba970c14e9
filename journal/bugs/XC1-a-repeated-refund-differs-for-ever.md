# XC1: a repeated refund is DIFFERS for ever

Status: fixed.

A model tester found it. A step was handed a refund of a charge that had since been replaced. Each later delivery of the same call was DIFFERS.

**Cause.** The step was linked to a handed part only if that was AMENDED.

**Fix.** It is linked to any handed follow-up, and a step of one call is compared with just that part. So it no longer answers a call for another part of the sale either.

**Test.** The scenarios in `still_stands.txt`.
