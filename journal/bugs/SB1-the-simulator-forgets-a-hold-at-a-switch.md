# SB1: The simulator forgets a hold at a switch

Status: fixed. The checker was wrong, and the ledger was right.

Seed 17000105061, on a build shortly before 653dab8b, failed with "a replay begins with no cause: REPLAY_REASON_RESTORED". The feed's reader got a cursor at 17 s, and then reached no leader.
Its partition was held at 43 s, and the ledger moved to the standby at 62 s. The standby answered that cursor with a replay, as the first cluster would have.

**Cause.** The checker allows that reason only after a hold, and the model drops the first cluster's holds at a switch.

**Fix.** It also allows it for a cursor of the first cluster with a place from before that partition's last hold. Allowing it after any hold there would hide a needless replay at a switch.

**Tests.** On that build the seed failed without the change, and was clean with it. Its commit was lost, so the seed may no longer show it. `TestOnlyACursorFromBeforeAHoldExplainsAReplayAfterASwitch` has the rule's edges. A second model read the change.
