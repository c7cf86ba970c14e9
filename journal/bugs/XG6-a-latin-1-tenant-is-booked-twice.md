# XG6: a tenant in Latin-1 is booked twice

Status: fixed.

A model tester sent `X-Tenant: Müller` as Python does, and lost the answer. The check searched another account, and two tickets stood.

**Cause.** Headers were stored as JSON strings, which put U+FFFD in place of other bytes.

**Fix.** Such a header is also stored as bytes. A claim of 0.9.0 that has lost them goes to a person.

**Test.** `TestAStoredHeaderKeepsItsBytes`.
