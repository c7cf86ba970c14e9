# P32: an acute accent in a kind makes a second slot

Status: fixed.

It is what the fix of [L8](L8-acute-apostrophe-makes-a-second-slot.md) left, as its author (a model) saw. The kinds `guests' dinner` and `guests´ dinner` were two.

A request's kind now takes on its task's spelling, as its subject does, and also for a new subject, since the drift guard looks at all of a kind. Stored slots keep their names.

Test: `TestAnAcuteAccentAndAnApostropheNameOneKind`.
