# FC2: A small forwarded request keeps its whole frame

Status: fixed.

An independent review (a model) found it in d979f05. 400 parked Begins held 205 MiB, since each pointed into a frame that had also carried 512 KiB. Forwarded requests
also escaped the leader's quotas. A small forward no longer keeps its frame, and forwards count against the leader's limits.

Tests: `TestASmallForwardDoesNotKeepItsFrame` and `TestForwardedOperationsShareTheNodesLimits`. Those were run again. The review's case on real nodes was not.
