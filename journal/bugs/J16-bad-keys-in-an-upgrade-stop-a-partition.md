# J16: Bad blocks of keys on every replica stop a partition in the upgrade from the first release

Status: fixed.

The manual admitted this, and a model that read it listed it.

**Cause.** A hole in format 1's keys is a range of names. Format 2 scatters those by hash, so the hole became one over the whole partition, and no replica could mend another that had one too. The records were still on disk.

**Fix.** The wide hole stays, so nothing but mending reads past it. The migration now leaves a note of the old keys that are lost. A store with a note gives its peers the pieces under the hole, together with those keys.
It calls no piece a task's last if the loss touches that task. A range counts as known once some recent stores have shown it whose losses have no key in common, since one of them has every task's first chunk.

Further damage, or a new mark, voids the note. So does a crash in the migration's last writes, and a folder that an earlier release migrated has none. Such a store gives nothing, as before, and the other two mend it.
Earlier releases ignore the note and the new fields. If all replicas have lost the same keys, [salvage](../salvage.md) the folders.

**Tests.** `TestMigratedStoresMendEachOtherUnlessAllHaveLostOneKey`, and `test/finds/admitted/bad_blocks_stop_the_upgrade.py`.
