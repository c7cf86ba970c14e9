# XL2: one expiry stops a partition for good

Status: fixed.

A model tester found it. A step had 30,000 mails under way, with names of 256 bytes and a feed, and its worker died. The partition was unavailable from then on, also after a restart of all nodes.

**Cause.** The expiry moved every claim in one entry, of 88 MB. No peer is sent more than 64 MiB, and each new leader made the entry again. A close that released 270,000 exclusive slots made one too.

**Fix.** One command ends at most 2,048 calls, whether by an expiry, a release, a takeover, an operator, a close or a hold. From level 8 on it releases at most 20,000 slots. The leader judges it again until it is done. [The design](../unsent-calls.md#ending-a-large-attempt) has the options.

**Test.** `TestAnAttemptWithManyCallsEndsInPieces` and `TestManySlotsAreReleasedInPieces`.
