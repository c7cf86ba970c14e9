# GW1: the gateway gave a request the answer of another subject

Status: fixed.

The ledger folds the case of a subject. So after a mail for the case `re_Ab`, one for `re_aB` met a filled slot. Under `keep`, or with the same body, it got the first mail's answer and was never sent. No release had this.

**Fix.** The gateway hands over an answer only if the stored request has the very same subject and key. Otherwise it refuses.

**Test.** `TestOnlyARequestForTheVerySameSubjectGetsAnEarlierAnswer`.
