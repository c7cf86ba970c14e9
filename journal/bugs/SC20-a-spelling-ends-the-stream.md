# SC20: A claim with a spelling ends its stream

Status: fixed.

A binary request with `ClaimRequest.spelling` set was refused as malformed, and on a stream that ended every other operation too. No SDK sets the field, so only a hand-written client could meet it.
Behind a [relay](../relay.md), one such worker would have broken the stream of all the others.

**Cause.** The count of a message's parts took every number for a varint or a `fixed64`. That field is a `fixed32`.

**Fix.** The count knows `fixed32`. A relay also makes the same count, so a malformed message ends only its own worker's stream.

**Test.** `TestOneWorkersBadRequestsDisturbNoOtherBehindItsRelay`. Without the fix, the bystander's poll was sent five times.
