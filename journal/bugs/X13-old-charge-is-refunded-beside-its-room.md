# X13: a charge from before the upgrade does not know what it was for

Status: open.

An independent tester, a model, found it. Level 1 stored the effects that a charge needs, but not the intents that named them. It showed in two ways.

A close refunded such a charge while its amended room stood. That is fixed: when the charge loses a base to an amendment, it is given that amendment's slot as an intent.
`TestAChargeFromLevelOneWaitsForItsAmendedRoomInAClose` failed before the fix.

A room that is added after the upgrade does not leave such a charge unfounded, so the room is unpaid and unlisted. That stays. The intent was never stored, and a guess from the bases' kind
would list every charge that named its room by token. The second release does not list it either. To adopt the charge with `rebase` gives it its intents.
