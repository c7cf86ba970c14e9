# L8: an acute accent for an apostrophe makes a second slot

Status: open.

An independent tester (a model) found it. A room for `'t Hooft`, `Dell' Orso`, `Niccolo'` or `Мар'яна` is granted again for the same name typed with `´`.

**Cause.** `Normalize` takes `´` for an apostrophe only inside a name, and only before a to z.

**Why it is open.** No fix was built. The rule itself is one line, but released histories and their indexes hold the old spelling. With a new one, the retry of a
booking from before the upgrade would miss its own effect and book again, which is worse. `TestNamesNeverChange` guards that. A fix needs the new spelling to start
with a cluster level, and a migration of the slot index like that of format 1.
