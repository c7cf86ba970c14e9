# J11: A partition that cannot apply its log holds up erasure, and the log grows

Status: fixed.

The project's own journal or manual admitted this, and a model that read them listed it. A node's partitions share one log. One that had [lost every copy of a
record](open/J18-one-lost-record-stops-its-partition.md) applied nothing, and pinned its segment and all later ones. On real nodes, another partition's erased request was still there at three times `--erase-within`.

A damaged replica's entries are now carried to the end of the log, when an erasure needs their segment or the log is four times its retention. They are written as a repair's copies, 4 MiB at a time, and one frame
with a reset and a summary then gives them their places. No entry is given up, and all those records are of format 2.

The log's model test found that my first version could lose entries. If damage took that one frame, later summaries were taken for older than the last compaction, and the carried entries vanished unnoticed. A summary names
the oldest segment, so recovery now looks. A node that is rolled back to an earlier release does not, which matters only if that frame and its outline are lost too.

It costs a copy of the partition's entries at each erasure. Its own erased payloads stay in them until it is mended; see [K1](K1-fetched-entry-leaves-an-erased-payload.md).
A partition that only lacks a majority is not carried.

Tests: `TestAStuckGroupHoldsUpNoErasure`, `TestAStuckGroupDoesNotMakeTheLogGrow`, `TestCarriedEntriesOutlastCrashes` and `TestCarriedEntriesOutlastDamageAndRepair` in `internal/server/storage`, and
`TestAPartitionWithNoGoodCopyPinsNoLog` in `internal/rigs/sim`.
