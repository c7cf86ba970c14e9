# XN2: 3,000 narrow keys stop the standby

Status: fixed.

A model tester made 3,000 keys, each with three rights at 14 providers. `standby follow` exited, since a message had over 131,072 parts, and `standby switch` failed in the same way.

**Cause.** The whole catalog went in one request. A full one passes the API's limits on both parts and bytes.

**Fix.** From level 8 on, a catalog of over 192 KiB goes in parts, which hold only what differs. The standby refuses a part that would undo a change, and takes the version only with the last.

**Test.** `TestALargeCatalogIsCopiedInParts`.
