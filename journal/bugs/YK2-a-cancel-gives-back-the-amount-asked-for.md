# YK2: a cancel gives back the amount that was asked for

Status: fixed.

A model tester had a bank take 309 for a charge of 300, whose cancel passes the request's amount. 300 went back, and the entries said 309.

**Cause.** Only a follow-up counted as a change of the amount.

**Fix.** A cancel that passes an outdated amount is not sent, by the gateway or the proxy, so the charge is listed.

**Test.** `TestACancelPassesNoOutdatedAmount`, and its twin in `TestProxyRecordsMoneyAsTheFileStatesIt`.
