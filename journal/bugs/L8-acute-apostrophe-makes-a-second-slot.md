# L8: an acute accent for an apostrophe makes a second slot

Status: fixed.

An independent tester (a model) found it. A room for `'t Hooft`, `Dell' Orso`, `Niccolo'` or `Мар'яна` was granted again for the same name typed with `´`.

**Cause.** `Normalize` takes `´` for an apostrophe only inside a name, and only before a to z. Its results are stored, so it cannot change.

**Fix.** A request's subject takes on the spelling that its task already has for it. That needs no migration and no level, and covers effects from before the upgrade.

**Cost.** A subject with an apostrophe costs a copy of the request and a few lookups. A subject that mixes both signs in those odd places is not respelled. Kinds were [P32](P32-acute-apostrophe-in-a-kind-makes-a-second-slot.md).

Test: `TestAnAcuteAccentAndAnApostropheNameOneSlot`.
