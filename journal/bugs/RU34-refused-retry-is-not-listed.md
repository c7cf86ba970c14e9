# RU34: a retry is refused over its step's own work, and nothing is listed

Status: fixed.

[Comparing retries with crash-free runs](../model.md#retries-against-crash-free-runs) found it. A step books the Ritz, replaces it with the Savoy, and dies.
Its first call refuses what differs, so each retry is DIFFERS and gives up. The retry's `Begin` ended the listing, and its release did not bring that back.

**Fix.** The release of a retry that was refused over its step's own work counts as a death. This needs `if_differs`, since a client without it is handed what differs.
Listing every released retry that still owes something was rejected. A worker whose model is down releases many such attempts, and they mend themselves.

**Limit.** The retry is still refused. The ledger cannot tell a replay from a caller that wants the Ritz back.

Tests: RU34 in `replay.txt`, `TestARetryEndsAsACrashFreeRunDoesOrIsListed`, and the model.
