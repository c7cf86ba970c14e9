# Keys and settings in copies

Partitions were copied with a position, a proof of continuity and a time. The catalog had none, and a higher version won. That caused T203, T212, B202 and B206.

## Does a catalog continue an earlier one?

| Option | Verdict |
| --- | --- |
| Ask the first cluster whether its directory includes the standby's version | It needs a new field, which a first cluster of 0.7.0 would ignore. It misses a version that a snapshot has used again, and stops `follow` for a lost entry that changed no setting. |
| Compare the contents | Chosen. Keys and providers were compared already. Retentions have versions too, and every other change leaves a record in the audit log. |

The same comparison serves a backup, the standby's directory, a relay and a salvage.

## Who confirms the keys after the directory has gone back?

A restore and a promotion spare their caller's key. `--restored` has no caller.

| Option | Verdict |
| --- | --- |
| Spare the first key | It is the one key that the manual has everybody revoke. |
| Spare none | Each such start would need the authority's folder, even in a cluster that has only ever had its first key. A second recovery would suspend the new first key too. |
| Spare a first key only if no other key operates the cluster | Chosen. After a suspension none does, so a new first key always works. |

That leaves a copy from before the first other operator was made. No disk shows that its first key has been revoked since.

A vouch has a caller, but any replica may lead the recovery, after any number of restarts. The cause of a hold is a random number that is stored, and that reaches every leader.
So its upper half is now the id of the key that vouched, and no format changed.
