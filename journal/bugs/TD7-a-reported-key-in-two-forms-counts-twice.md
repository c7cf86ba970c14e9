# TD7: a reported key in two Unicode forms counts twice

Status: fixed.

A model tester reported one refund of 20 under both spellings of café, and the sale of 300 fell to 260. A failed refund that was made again under the other spelling stayed listed.

**Cause.** TB7 had mended one comparison of keys, of seven.

**Fix.** They all go through `sameKey`.

**Test.** `TestAReportedOrRemadeRefundIsOneInBothForms`.
