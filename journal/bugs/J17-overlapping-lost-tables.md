# J17: Every replica loses a large table, and their keys overlap

Status: a limit, with a way out.

The project's journal admits this, and a model that read it listed it. Those keys cannot be read, even where each record has a good copy.

The suggestion was to merge what the replicas' other files hold. Those are true pieces of histories, but they cannot show that nothing is missing. Replicas flush the same tasks at about
the same times, so a task may have been in all three lost tables and nowhere else. It would pass for new, and book again. So a merge needs an operator's word and a hold, which is the second cure
of [J18](open/J18-one-lost-record-stops-its-partition.md).

So no cure without an operator is possible. **The way out** is now [salvage](../salvage.md), which needs no backup. Test: `TestASalvageJoinsWhatOverlappingLostTablesLeave`.
