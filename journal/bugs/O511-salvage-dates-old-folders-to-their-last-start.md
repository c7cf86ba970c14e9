# O511: a salvage dates old folders to their last start

Status: fixed.

A model tester found it. Old copies of two folders are started with `--restored`, never serve, and are salvaged. `salvage` and `restore` name the time of that start, with no warning, so all since the copies is booked again.

**Cause.** It saw holds, but not those that a replica only owed.

**Fix.** A partition for which some folder owes a hold may lack tasks of any age, and the salvage says so.

**Test.** `TestASalvageDoubtsFoldersThatWerePutBackAndNeverServed`.
