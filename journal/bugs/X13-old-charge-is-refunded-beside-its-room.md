# X13: a charge from before the upgrade does not know what it was for

Status: fixed.

An independent tester, a model, found it. Level 1 stored the effects that a charge needs, but not the intents that named them. It showed in two ways.

A close refunded such a charge while its amended room stood. Now, when the charge loses a base to an amendment, it is given that amendment's slot as an intent.

A room that was added after the upgrade left the trip unpaid and unlisted. The intent cannot be recovered, so the charge is now listed if one may have named the new room: it needs a room,
and left out no older one that the same intent would have named. It is not given a guessed intent, since a close would then hold back its refund.

**Cost.** An old charge that named its trip's only room by token is listed too when a second is added. A manual KEPT clears it.

Tests: `TestAChargeFromLevelOneWaitsForItsAmendedRoomInAClose` and `TestAChargeFromLevelOneIsListedIfAnAddedRoomMayBeAmongItsNeeds`.
